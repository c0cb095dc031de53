package admin_test

import (
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/admin/explain"
)

func TestPrintedExplanationSaysWhomEachCeilingBinds(t *testing.T) {
	decision := explain.Decision{Paths: []explain.Path{{Pop: "alpha", Share: 0.5, EffectiveCeilingKbps: 1600}, {Pop: "bravo", Share: 0.5, EffectiveCeilingKbps: 800}}}
	var output strings.Builder
	admin.PrintExplanation(&output, &explain.Explanation{Decisions: []explain.Decision{decision, decision}, SharedCeilings: []explain.SharedCeiling{{
		Pop: "alpha", GroupDecision: explain.GroupDecision{Sequence: 2, EffectiveAt: time.Unix(20, 0), RungsKbps: []uint32{200, 400}},
		Earlier: []explain.GroupDecision{{Sequence: 1, EffectiveAt: time.Unix(10, 0), RungsKbps: []uint32{400, 800}, IsLimited: true}},
	}}})
	for _, expected := range []string{
		"200 400\n", "400 800, under an operator's limit\n", "1600 kbit/s with the module, otherwise up to 400 kbit/s\n", "1600 kbit/s with the module\n", " 800 kbit/s\n",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
}
