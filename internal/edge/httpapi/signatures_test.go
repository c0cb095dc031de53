package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/gobwas/ws/wsutil"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/signing"
)

type signedManifest struct {
	ReloadURI  string `json:"RELOAD-URI"`
	Signatures string `json:"X-SIGNATURES"`
}

// enableSigning makes both providers sign. The edge has their keys once the result is called.
func (f *fixture) enableSigning() (copyKeys func()) {
	providers := f.edge.topology.Deployment.Providers
	providers[0].Signing = config.Signing{Scheme: config.SchemeCloudFront, Directory: "/"}
	providers[1].Signing = config.Signing{Scheme: config.SchemeCAT, Directory: "/"}
	f.server.catalog.Store(newCatalog(&f.server.options))
	return func() {
		directory := f.t.TempDir()
		_, err := signing.CreateKeys(directory, providers)
		require.NoError(f.t, err)
		keys, err := signing.ReadKeys(directory, providers, nil)
		require.NoError(f.t, err)
		f.server.options.GetSigningKeys = func() *signing.Keys { return keys }
	}
}

func (f *fixture) getSignedManifest(target string) signedManifest {
	f.t.Helper()
	return decodeResponse[signedManifest](f.t, f.send(http.MethodGet, target, ""), http.StatusOK)
}

func getExpiry(signedToken string) clock.Millis {
	_, coverage := signing.ParseToken([]byte(signedToken))
	return coverage.ExpiresAt
}

func TestEdgeWithoutASigningKeyAdmitsNobodyAndSteersItsViewers(t *testing.T) {
	f := newFixture(t)
	v := f.startPlaying(popA)
	copyKeys := f.enableSigning()
	reportCount := len(f.edge.reports)
	response := f.sendAs(pki.Backend, http.MethodPost, SessionsPath, "")
	if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "signing/alpha/active") {
		t.Errorf("status %d and body %q, expected 503 and the missing file", response.Code, response.Body)
	}
	expectEqual(t, "reports of joiners", len(f.edge.reports), reportCount)
	v.poll("module=1")
	copyKeys()
	expectEqual(t, "signatures of a join", strings.Count(f.join().token, "."), 3)
}

func TestSignaturesOfAJoinOutlastAnEventWithoutAnyRenewal(t *testing.T) {
	f := newFixture(t)
	f.enableSigning()()
	session := decodeResponse[SessionResponse](t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, `{"lifetime_seconds": 60}`), http.StatusCreated)
	expectEqual(t, "media_expires_at_ms", session.MediaExpiresAtMs, getExpiry(session.Token))
	v := &viewer{fixture: f, token: session.Token, reloadURI: SteerPath + "?token=" + session.Token}
	v.postCMCD("e=t,sta=p,v=2")
	expectEqual(t, "invalid log lines", f.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "bl=5000")).Invalid, 0)
	for *f.now < startTime+3*clock.Hour {
		// This also checks that RELOAD-URI repeats no signature.
		v.poll("_HLS_pathway=cdn-a")
	}
	if *f.now >= session.MediaExpiresAtMs {
		t.Errorf("the signatures expire at %d, before the event's end at %d", session.MediaExpiresAtMs, *f.now)
	}
}

func TestPollingModuleAlwaysHasHalfALifetimeLeft(t *testing.T) {
	f := newFixture(t)
	f.enableSigning()()
	v := f.join()
	token, _, _ := strings.Cut(v.token, ".")
	renewalCount := 0
	for reloadURI := SteerPath + "?state="; *f.now < startTime+50*clock.Hour; *f.now += 10 * clock.Minute {
		reply := f.getSignedManifest(reloadURI + "&module=1&_HLS_pathway=cdn-a&token=" + v.token)
		reloadURI = reply.ReloadURI
		if reply.Signatures != "" {
			renewalCount++
			v.token = token + reply.Signatures
		}
		if remaining := getExpiry(v.token) - *f.now; remaining < 12*clock.Hour {
			t.Fatalf("after %d ms, the signatures have %d ms left", *f.now-startTime, remaining)
		}
	}
	expectEqual(t, "renewals in 50 h", renewalCount, 4)
}

func TestSocketGetsMissingSignaturesOnce(t *testing.T) {
	f := newFixture(t)
	v := f.join()
	f.enableSigning()()
	client := v.openSocket()
	for number := 1; number <= 2; number++ {
		require.NoError(t, wsutil.WriteClientText(client.connection, fmt.Appendf(nil, "%d %d 0 cdn-a bl=5000", number, number-1)))
		message, err := wsutil.ReadServerText(client.connection)
		require.NoError(t, err)
		var directive signedManifest
		require.NoError(t, json.Unmarshal(message, &directive))
		expectEqual(t, fmt.Sprint("directive ", number, " has signatures"), directive.Signatures != "", number == 1)
		f.server.options.Do(func(clock.Millis, Edge) { *f.now += keepAliveInterval })
	}
}

func TestOnlyTheModuleOfAnAdmittedSessionGetsSignatures(t *testing.T) {
	f := startFixture(t, new(startTime), true)
	v, other := f.join(), f.join()
	f.enableSigning()()
	anonymous := f.getSignedManifest(SteerPath + "?module=1")
	expectEqual(t, "signatures of an anonymous session", anonymous.Signatures, "")
	expectEqual(t, "signatures with another session's token", f.getSignedManifest(anonymous.ReloadURI+"&module=1&token="+other.token).Signatures, "")
	expectEqual(t, "signatures of a stock player", f.getSignedManifest(other.reloadURI).Signatures, "")
	expectEqual(t, "signatures of a module", strings.Count(f.getSignedManifest(v.reloadURI+"&module=1").Signatures, "."), 3)
}

// BenchmarkSignedRequests has the time in the HTTP handlers, with a scripted core. A poll is a module's, which repeats its signatures.
func BenchmarkSignedRequests(b *testing.B) {
	for _, isSigned := range []bool{false, true} {
		f := newFixture(b)
		if isSigned {
			f.enableSigning()()
		}
		v := f.join()
		target := v.poll("module=1").ReloadURI + "&module=1&_HLS_pathway=cdn-a&token=" + v.token
		b.Run(fmt.Sprint("join/signed=", isSigned), func(b *testing.B) {
			for b.Loop() {
				f.edge.reports = f.edge.reports[:0]
				clear(f.edge.sessions)
				f.sendAs(pki.Backend, http.MethodPost, SessionsPath, "")
			}
		})
		b.Run(fmt.Sprint("poll/signed=", isSigned), func(b *testing.B) {
			for b.Loop() {
				f.send(http.MethodGet, target, "")
			}
		})
	}
}
