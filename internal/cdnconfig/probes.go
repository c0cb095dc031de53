package cdnconfig

import (
	"fmt"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
)

// probe is the file of a probe_url.
type probe struct {
	// Path is that of the URL, and MediaPath the rest of it below the PoP's base_url.
	Path, MediaPath string
}

// listProbes returns each probe_url of the selected PoPs once, if it is below its PoP's base_url and has no token.
func listProbes(pops []config.Pop, options Options) (probes []probe, err error) {
	for _, pop := range pops {
		probeURL, _, _ := strings.Cut(pop.ProbeURL, "?")
		mediaPath, isBelow := strings.CutPrefix(probeURL, strings.TrimSuffix(pop.BaseURL, "/")+"/")
		if !options.selects(pop) || !isBelow || strings.HasPrefix(mediaPath, "s/") {
			continue
		}
		parsed, err := parseEndpoint(probeURL)
		if err != nil {
			return nil, fmt.Errorf("probe_url of PoP %q: %w", pop.Name, err)
		}
		if !slices.ContainsFunc(probes, func(p probe) bool { return p.Path == parsed.Path }) {
			probes = append(probes, probe{Path: parsed.Path, MediaPath: "/" + mediaPath})
		}
	}
	return probes, nil
}
