package httpapi

import (
	"bytes"
	"net/url"
	"strings"

	"kiwara.example/steer/internal/config"
)

// probePaths has the path of each probe_url, without its leading slash. The log of an idle CDN has only such requests, which
// must not make its body invalid.
type probePaths map[string]bool

func newProbePaths(pops []config.Pop) probePaths {
	paths := probePaths{}
	for _, pop := range pops {
		if parsed, err := url.Parse(pop.ProbeURL); err == nil {
			paths[strings.TrimPrefix(parsed.EscapedPath(), "/")] = true
		}
	}
	// A line without a URL has the empty path too.
	delete(paths, "")
	return paths
}

func (p probePaths) contains(path []byte) bool { return p[string(bytes.TrimPrefix(path, []byte("/")))] }
