package pki

import (
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

// A process reads the system's authorities once, so the test runs in a process of its own.
func TestOnlyThePublicClientTrustsTheSystemsAuthorities(t *testing.T) {
	const marker = "STEER_TEST_HAS_OWN_PROCESS"
	if os.Getenv(marker) == "" {
		t.Setenv(marker, "1")
		if output, err := exec.Command(os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	rootPath := filepath.Join(t.TempDir(), "root.pem")
	require.NoError(t, os.WriteFile(rootPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", rootPath)
	directory := createDirectory(t)
	for isTrusted, newClient := range map[bool]func(string, Credential) (*http.Client, error){true: NewPublicHTTPClient, false: NewHTTPClient} {
		client, err := newClient(directory, ReadOnly)
		require.NoError(t, err)
		response, err := client.Get(server.URL)
		if err == nil {
			require.NoError(t, response.Body.Close())
		}
		if (err == nil) != isTrusted {
			t.Errorf("the error is %v, expected that the client trusts the server: %t", err, isTrusted)
		}
	}
}
