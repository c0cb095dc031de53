//go:build browser

package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/runtime/pki"
)

// postToEdge decodes the reply into result, and reports whether the request succeeded.
func (o *operator) postToEdge(edge string, credential pki.Credential, path, body string, result any) bool {
	request, err := http.NewRequest(http.MethodPost, pki.BuildBaseURL(o.findNode(edge).PublicAddress)+path, strings.NewReader(body))
	require.NoError(o.t, err)
	request.Header.Set("Authorization", "Bearer "+o.readToken(credential))
	response, err := http.DefaultClient.Do(request)
	require.NoError(o.t, err)
	defer response.Body.Close()
	return response.StatusCode < http.StatusMultipleChoices && json.NewDecoder(response.Body).Decode(result) == nil
}

// TestDashboardLateLogs posts a log that is a minute late to two edges, each of which gets half of every session's lines.
func TestDashboardLateLogs(t *testing.T) {
	t.Parallel()
	const viewerCount = 50
	o := startCappedCluster(t, "")
	o.waitForCommand("cap", "100", "--reason", "test")
	var tokens []string
	launchertest.WaitUntil(t, "all viewers have joined", func() bool {
		var session struct{ Token string }
		for len(tokens) < viewerCount && o.postToEdge("edge-1", pki.Backend, "/v1/sessions", `{"region": "north", "player": "passive"}`, &session) {
			tokens = append(tokens, session.Token)
		}
		return len(tokens) == viewerCount
	})
	// Both posts must arrive in one window.
	windowEnd := time.Now().Add(5 * time.Second).Truncate(latelog.Window.Duration()).Add(latelog.Window.Duration())
	time.Sleep(time.Until(windowEnd.Add(-latelog.Window.Duration())))
	start := time.Now().Add(-90 * time.Second).Unix()
	for half, edge := range []string{"edge-1", "edge-2"} {
		var body strings.Builder
		for viewer, token := range tokens {
			for second := 2 * half; second < 32; second += 4 {
				status := http.StatusOK
				if viewer < 2 && second == 0 {
					status = http.StatusBadGateway
				}
				fmt.Fprintf(&body, `{"time": %d, "pop": "alpha-north", "token": %q, "status": %d, "bytes": 750000}`+"\n", start+int64(second), token, status)
			}
		}
		var result struct{ Stale int }
		if !o.postToEdge(edge, pki.LogStream, "/v1/cdn-logs", body.String(), &result) || result.Stale != 8*viewerCount {
			t.Fatalf("%s counted %d lines as stale, expected %d", edge, result.Stale, 8*viewerCount)
		}
	}
	p := openPage(t, pki.BuildBaseURL(o.findNode("ledger-1").AdminAddress)+"/#token="+o.readToken(pki.ReadOnly))
	time.Sleep(time.Until(windowEnd))
	p.waitForText("#late", "\t50\t3.00 Mbit/s\t4.0%\tunknown\t50 over 32 s")
	p.waitForText("#stalls", "without 50 of late logs")
	p.saveScreenshots("late")
	t.Log(o.run("status", "50 more viewers on alpha", "3000 kbit/s, 4.0% with an error, stalls unknown"))
}
