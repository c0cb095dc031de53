package hls

import (
	"strings"
	"testing"
)

func TestVariablesExpandToABoundedSize(t *testing.T) {
	text := "#EXTM3U\n#EXT-X-DEFINE:NAME=\"a\",VALUE=\"" + strings.Repeat("x", 1<<20) + "\"\n" + strings.Repeat("{$a}\n", 100)
	if expanded, _ := (Resolver{}).ExpandVariables(text); len(expanded) <= len(text) || len(expanded) > len(text)+maxExpansionBytes {
		t.Errorf("%d bytes expand to %d", len(text), len(expanded))
	}
}
