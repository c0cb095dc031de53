package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestSlightlyTooLongBodyKeepsItsConnection(t *testing.T) {
	const maxBytes = 64 << 10
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { readBody(writer, request, maxBytes) }))
	defer server.Close()
	response, err := server.Client().Post(server.URL, "text/plain", strings.NewReader(strings.Repeat("x", 2*maxBytes)))
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusRequestEntityTooLarge || response.Close {
		t.Errorf("the status is %d and Close is %v, expected 413 and false", response.StatusCode, response.Close)
	}
}
