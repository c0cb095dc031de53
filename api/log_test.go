package api_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/edge/httpapi/cdnlog/logtest"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const popHost = "north.alpha.example"

// startDeclaredCluster starts a cluster in which popName is a declared PoP on popHost.
func startDeclaredCluster(t testing.TB, environment ...string) *cluster {
	deployment := roletest.NewDeployment()
	deployment.Budget.CapDollars = 1e6
	deployment.Pops[0].BaseURL = "https://" + popHost
	deployment.Pops[0].CapacityKbps = 1e10
	deployment.Pops[0].Headroom = 100_000
	return &cluster{launchertest.StartCluster(t, launcher.Options{Environment: environment}, deployment), deployment}
}

// mintTokenOfNewerSettings returns the token of a session on a PoP that c lacks.
func mintTokenOfNewerSettings(t *testing.T, c *cluster) string {
	secrets, err := pki.OpenStore(c.SecretsDirectory, c.findNode(edgeName))
	require.NoError(t, err)
	state := playback.NewState(1, 0, clock.FromTime(time.Now())+clock.Hour)
	state.Path = 1000
	return string(playback.NewSigner(playback.Token, secrets.GetKeys).AppendSigned(nil, &state))
}

func TestLateLinesCountOnceAtWhicheverEdgesTheyArrive(t *testing.T) {
	t.Parallel()
	c := startDeclaredCluster(t)
	token := string(mintTokens(t, c)[0])
	secret, err := pki.ReadToken(c.SecretsDirectory, pki.LogStream)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	at := time.Now().Add(-time.Minute)
	byteCount := 0
	for _, edges := range []string{"edge-1", "edge-2", "edge-1 edge-2", "edge-2 edge-2"} {
		entries := make([]logtest.Entry, 5000)
		for index := range entries {
			entries[index] = logtest.Entry{At: at, Host: popHost, Token: token, Path: "/1.m4s", Status: http.StatusOK, ByteCount: random.IntN(1_500_000), RequestID: random.Int()}
			byteCount += entries[index].ByteCount
		}
		for edge := range strings.FieldsSeq(edges) {
			_, err := logtest.BuildDelivery("akamai", secret, entries).Post(http.DefaultClient, pki.BuildBaseURL(c.findNode(edge).PublicAddress))
			require.NoError(t, err)
		}
	}
	expected := fmt.Sprintf(",alpha,standard,%d,", byteCount)
	launchertest.WaitUntil(t, "steer spend prints "+expected, func() bool {
		output, _ := launchertest.RunCommand(c.Cluster, "spend")
		return strings.Contains(output, expected)
	})
}

func TestLogIsConfirmedOnlyOnceItsSpendIsStored(t *testing.T) {
	t.Parallel()
	const lineBytes = 1000
	c := startDeclaredCluster(t)
	entry := logtest.Entry{At: time.Now().Add(-time.Minute), Host: popHost, Token: string(mintTokens(t, c)[0]), Path: "/1.m4s", ByteCount: lineBytes}
	secret, err := pki.ReadToken(c.SecretsDirectory, pki.LogStream)
	require.NoError(t, err)
	isConfirmed := func(edge string, requestID int) bool {
		entry.RequestID = requestID
		reply, err := logtest.BuildDelivery("cloudfront-realtime", secret, []logtest.Entry{entry}).Post(http.DefaultClient, pki.BuildBaseURL(c.findNode(edge).PublicAddress))
		require.NoError(t, err)
		return !strings.Contains(string(reply), "errorMessage")
	}
	launchertest.WaitUntil(t, "the first line is confirmed", func() bool { return isConfirmed("edge-1", 1) })
	c.GetProcess("edge-1").Kill()
	c.GetProcess("ledger-1").Kill()
	if isConfirmed("edge-2", 2) {
		t.Error("a line was confirmed while no ledger ran")
	}
	require.NoError(t, c.Start("ledger-1"))
	launchertest.WaitUntil(t, "the repeated line is confirmed", func() bool { return isConfirmed("edge-2", 2) })
	expected := fmt.Sprintf(",alpha,standard,%d,", 2*lineBytes)
	launchertest.WaitUntil(t, "steer spend prints "+expected, func() bool {
		output, _ := launchertest.RunCommand(c.Cluster, "spend")
		return strings.Contains(output, expected)
	})
}

func TestLogMayTakeLongerThanTheServersReadTimeout(t *testing.T) {
	t.Parallel()
	c := startDeclaredCluster(t)
	secret, err := pki.ReadToken(c.SecretsDirectory, pki.LogStream)
	require.NoError(t, err)
	entry := logtest.Entry{At: time.Now(), Host: popHost, Token: string(mintTokens(t, c)[0]), Path: "/1.m4s", ByteCount: 1000}
	delivery := logtest.BuildDelivery("akamai", secret, []logtest.Entry{entry})
	reader, writer := io.Pipe()
	time.AfterFunc(32*time.Second, func() {
		_, err := writer.Write(delivery.Body)
		writer.CloseWithError(err)
	})
	body := io.MultiReader(strings.NewReader("\n"), reader)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, pki.BuildBaseURL(c.findNode(edgeName).PublicAddress)+delivery.Target, body)
	require.NoError(t, err)
	request.Header = delivery.Header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if reply, _ := io.ReadAll(response.Body); !strings.Contains(string(reply), `"stale":1`) {
		t.Errorf("status %d and reply %s, expected one stale line", response.StatusCode, reply)
	}
}
