package sidecar

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
)

type silentTransport struct{}

func (silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestSilentEdgesCostOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{
			client: &http.Client{Transport: silentTransport{}}, failingLookups: make(chan struct{}, 1),
			edges: newNodes(slices.Repeat([]string{"http://edge.invalid"}, 5), slog.New(slog.DiscardHandler)),
		}
		for _, edge := range s.edges {
			edge.recordResult(errNoAnswer)
		}
		start := time.Now()
		_, err := platform{server: s, session: &session{}, onHold: func() {}}.RequestGrant(t.Context(), "")
		if err == nil || time.Since(start) != controlTimeout {
			t.Errorf("the error is %v after %v, expected one after %v", err, time.Since(start), controlTimeout)
		}
	})
}

func TestMissingStreamMapStopsNoOtherReload(t *testing.T) {
	directory := t.TempDir()
	write := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	const emptyMap = `{"version": 1}`
	write("tokens/provider-alpha", "old")
	s := &server{options: Options{Provider: "alpha", SecretsDirectory: directory, StreamMapPaths: []string{write("a", emptyMap), write("b", emptyMap)}}}
	require.NoError(t, s.reloadFiles())
	routes := s.gate.Load().Routes
	require.NoError(t, os.Remove(s.options.StreamMapPaths[0]))
	write("tokens/provider-alpha", "new")
	write("b", emptyMap+"\n")
	err := s.reloadFiles()
	if current := s.gate.Load(); err == nil || current.Key != gate.NewKey("new") || current.Routes == routes {
		t.Errorf("the error is %v, expected one, and also the new token and map", err)
	}
}
