package providercheck

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/playlists"
)

// playbackCase is the behavior of an edge and of the checked PoP, which is a premium one with shared playlists.
type playbackCase struct {
	isAdmittedOnPremium, isUnsteered, isRefusal bool
	// manifestStatus is 0 for a PoP that serves the manifest.
	manifestStatus int
	// unsharedFile comes from the packager.
	unsharedFile string

	part           Part
	verdict        Verdict
	expectedDetail string
}

func (c playbackCase) serveFile(writer http.ResponseWriter, request *http.Request) {
	name := path.Base(request.URL.Path)
	if name != c.unsharedFile && !c.isUnsteered {
		writer.Header().Set(playlists.SourceHeader, playlists.SourceEdge)
	}
	if c.isRefusal {
		writer.Header().Set("Steer-Refusal", "true")
	}
	switch {
	case c.manifestStatus != 0:
		http.Error(writer, "the gate's reason", c.manifestStatus)
	case name == "stream.m3u8":
		_, _ = io.WriteString(writer, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhigh.m3u8\n")
	default:
		_, _ = io.WriteString(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n1.ts\n")
	}
}

func (c playbackCase) runCheck(t *testing.T) []Result {
	deployment := roletest.NewDeployment()
	pop := &deployment.Pops[roletest.PremiumPop]
	for index := range deployment.Providers {
		deployment.Providers[index].SharedPlaylists = true
	}
	session := httpapi.SessionResponse{Token: "token", Cohort: pop.Region + "/isp/tv", Pathway: deployment.Pops[roletest.AlphaPop].Name}
	if c.isAdmittedOnPremium {
		session.Pathway = pop.Name
	}
	if c.isUnsteered {
		session.Arm = "unsteered"
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/s/token/", c.serveFile)
	mux.HandleFunc(httpapi.SessionsPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusCreated)
		_ = json.NewEncoder(writer).Encode(session)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	pop.BaseURL = server.URL
	results, err := Run(t.Context(), Options{
		Deployment: deployment, Provider: pop.Provider, Pop: pop.Name, ManifestPath: "stream.m3u8", EdgeURL: server.URL, BackendClient: server.Client(), ViewerClient: server.Client(),
		GetStatus: func(context.Context) (*status.Cluster, error) { return &status.Cluster{}, nil },
	})
	require.NoError(t, err)
	return results
}

func TestPlaybackVerdictNamesItsCause(t *testing.T) {
	for name, test := range map[string]playbackCase{
		"correct":            {part: Playlists, verdict: Passed, expectedDetail: "under the group's ceiling"},
		"unlimited variant":  {unsharedFile: "high.m3u8", part: Playlists, verdict: Failed, expectedDetail: "high.m3u8 comes from the packager"},
		"unsteered session":  {isUnsteered: true, part: Playlists, verdict: Skipped, expectedDetail: "steering.mode"},
		"unpaid at the gate": {manifestStatus: 504, isRefusal: true, part: Rewrite, verdict: Skipped, expectedDetail: "steer pin"},
		"paid at the gate":   {isAdmittedOnPremium: true, manifestStatus: 504, isRefusal: true, part: Rewrite, verdict: Failed, expectedDetail: "no admission"},
		"forbidden by gate":  {manifestStatus: 403, isRefusal: true, part: Rewrite, verdict: Failed, expectedDetail: "the gate's reason"},
		"hung origin":        {manifestStatus: 504, part: Rewrite, verdict: Failed, expectedDetail: "no answer from its origin"},
	} {
		for _, result := range test.runCheck(t) {
			if result.Part == test.part && (result.Verdict != test.verdict || !strings.Contains(result.Detail, test.expectedDetail)) {
				t.Errorf("%s: the result is %+v, expected %q with %q", name, result, test.verdict, test.expectedDetail)
			}
		}
	}
}
