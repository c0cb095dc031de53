package main

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/lab/require"
)

// scriptedEdge admits each session as admission says, or answers 503 if that is nil.
type scriptedEdge struct{ admission *httpapi.SessionResponse }

func (e *scriptedEdge) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if e.admission == nil {
		recorder.WriteHeader(http.StatusServiceUnavailable)
		return recorder.Result(), nil
	}
	recorder.WriteHeader(http.StatusCreated)
	err := json.NewEncoder(recorder).Encode(e.admission)
	return recorder.Result(), err
}

// buildAdmission returns an admission on the first of pathways.
func buildAdmission(token string, pathways ...string) *httpapi.SessionResponse {
	return &httpapi.SessionResponse{
		Token: token, Pathway: pathways[0], Pathways: pathways, BaseURL: "https://" + pathways[0] + ".example/", ManifestKbps: 900, AllowsFallback: pathways[0] != "premium",
	}
}

func newBackend(edge *scriptedEdge) *backend {
	return &backend{
		options: options{Edges: []string{"https://edge.example"}, Manifest: "sport/stream-@KBPS@.m3u8"},
		client:  &http.Client{Transport: edge}, fallbackPermits: time.Tick(time.Millisecond),
	}
}

// requestPlayback returns the redirect's URL, or else the status text.
func requestPlayback(b *backend, player string) string {
	recorder := httptest.NewRecorder()
	b.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/play?player="+player, nil))
	return cmp.Or(recorder.Header().Get("Location"), http.StatusText(recorder.Code))
}

func TestPassivePlayerGetsThePlainManifest(t *testing.T) {
	b := newBackend(&scriptedEdge{buildAdmission("T", "bravo", "alpha")})
	for player, name := range map[string]string{"": "stream", "module": "stream", "passive": "plain-stream", "Passive": "plain-stream"} {
		if url, expected := requestPlayback(b, player), "https://bravo.example/s/T/sport/"+name+"-900.m3u8?token=T"; url != expected {
			t.Errorf("player %q gets %s, expected %s", player, url, expected)
		}
	}
}

func TestFallbackIsOnTheStandardPopThatLastAdmittedASession(t *testing.T) {
	const fallbackPath, refusal = ".example/s/F/sport/plain-stream-900.m3u8?token=F", "Service Unavailable"
	for name, test := range map[string]struct {
		fallbackPathways, viewerPathways []string
		expected                         string
	}{
		"drained":              {[]string{"alpha", "bravo"}, []string{"bravo"}, "https://bravo" + fallbackPath},
		"created on premium":   {[]string{"premium", "alpha"}, []string{"alpha"}, "https://alpha" + fallbackPath},
		"viewer on premium":    {[]string{"alpha"}, []string{"premium", "alpha"}, "https://alpha" + fallbackPath},
		"only premium is left": {[]string{"alpha"}, []string{"premium"}, refusal},
		"only premium ever":    {[]string{"premium"}, []string{"premium"}, refusal},
	} {
		synctest.Test(t, func(t *testing.T) {
			edge := &scriptedEdge{buildAdmission("F", test.fallbackPathways...)}
			b := newBackend(edge)
			fallback, err := b.createSession(t.Context(), 1, map[string]string{})
			require.NoError(t, err)
			b.fallback.Store(fallback)
			edge.admission = buildAdmission("V", test.viewerPathways...)
			requestPlayback(b, "")
			edge.admission = nil
			if result := requestPlayback(b, ""); result != test.expected {
				t.Errorf("%s: the result without an edge is %s, expected %s", name, result, test.expected)
			}
		})
	}
}

func TestFallbackSurvivesThePathwaysOfAnotherCohort(t *testing.T) {
	edge := &scriptedEdge{buildAdmission("F", "alpha")}
	b := newBackend(edge)
	fallback, err := b.createSession(t.Context(), 1, map[string]string{})
	require.NoError(t, err)
	b.fallback.Store(fallback)
	edge.admission = buildAdmission("V", "premium")
	edge.admission.Cohort = "east/isp/mobile"
	requestPlayback(b, "")
	if url, expected := b.buildFallbackURL(), "https://alpha.example/s/F/sport/plain-stream-900.m3u8?token=F"; url != expected {
		t.Errorf("the fallback is %q, expected %s", url, expected)
	}
}
