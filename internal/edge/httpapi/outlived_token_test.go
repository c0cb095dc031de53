package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/pki"
)

func checkGrantStatus(v *viewer) error {
	if status := v.requestGrant("cdn-b", "").Code; status != http.StatusOK {
		return fmt.Errorf("the gate of the viewer's next PoP got the status %d", status)
	}
	return nil
}

func TestViewerWhoHasOutlivedItsTokenChangesItsGate(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for expiresAt := *v.now + defaultLifetime; *v.now < expiresAt; *v.now += 100 * interval {
		v.poll("")
	}
	require.NoError(t, checkGrantStatus(v))
	// No edge that ran while the viewer played is left, so nothing tells its token from that of a viewer who has gone.
	stranded := &viewer{fixture: v.startPeer(), token: v.token}
	expectEqual(t, "status at an edge that knows of no renewal", stranded.requestGrant("cdn-b", "").Code, http.StatusForbidden)

	state := v.getGrant("cdn-a", "").State
	v.server.tokens = playback.NewSigner(playback.Token, func(pki.KeyPurpose) []pki.Key { return []pki.Key{{ID: 2, Secret: fixedKeys[0].Secret}} })
	expectEqual(t, "status of a playing session's renewal", v.requestGrant("cdn-a", "renew=playing&state="+state).Code, http.StatusOK)
	expectEqual(t, "status of another request with that state", v.requestGrant("cdn-a", "state="+state).Code, http.StatusForbidden)
	expectEqual(t, "status of a retired key's token at the next gate", v.requestGrant("cdn-b", "").Code, http.StatusForbidden)
}

func TestPeerOfALostEdgeAcceptsOnlyTheExpiredTokensThatStillPlayed(t *testing.T) {
	f := newFixture(t)
	v := f.startPlaying(popA)
	state := v.getGrant("cdn-a", "").State
	peer := &viewer{fixture: v.startPeer(), token: v.token}
	*v.now += defaultLifetime
	expectEqual(t, "status for a session that no edge has renewed", peer.requestGrant("cdn-b", "").Code, http.StatusForbidden)
	peer.edge.mayLackRenewal = true
	expectEqual(t, "status at an edge that has just started", peer.requestGrant("cdn-b", "").Code, http.StatusMisdirectedRequest)
	peer.edge.mayLackRenewal = false

	v.getGrant("cdn-a", "renew=playing&state="+state)
	peer.edge.RecordRenewedSessions(*v.now, v.edge.TakeRenewedSessions())
	*v.now += polling.Retention
	expectEqual(t, "status with if_known", peer.requestGrant("cdn-b", "if_known=true").Code, http.StatusMisdirectedRequest)
	require.NoError(t, checkGrantStatus(peer))
	*v.now += polling.Retention
	expectEqual(t, "status after the session has ended", peer.requestGrant("cdn-b", "").Code, http.StatusForbidden)
}
