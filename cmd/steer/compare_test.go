package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestCompareScalesAllScenariosAlike(t *testing.T) {
	variant := filepath.Join(t.TempDir(), "larger.yaml")
	if err := os.WriteFile(variant, []byte("audience: {peak_viewers: 6000000}"), 0o600); err != nil {
		t.Fatal(err)
	}
	command := compareCommand{Scenarios: []string{"../../scenarios/herd.yaml", variant}, Policies: []string{"mpc", "static"}}
	candidates, err := command.loadCandidates()
	if err != nil || len(candidates) != 4 {
		t.Fatalf("%d candidates, error %v", len(candidates), err)
	}
	for index, expected := range []struct {
		label, policy string
		viewers       int
	}{{"herd mpc", "mpc", 100_000}, {"herd static", "static", 100_000}, {"larger mpc", "mpc", 150_000}, {"larger static", "static", 150_000}} {
		if c := candidates[index]; c.Label != expected.label || c.Scenario.Policy.Name != expected.policy || c.Scenario.Audience.PeakViewers != expected.viewers {
			t.Errorf("candidate %q has policy %s and %d viewers; expected %+v", c.Label, c.Scenario.Policy.Name, c.Scenario.Audience.PeakViewers, expected)
		}
	}
}
