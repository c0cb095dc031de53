package edge

import (
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestPeerKnowsOfASessionBeyondItsTokenWhileItPlays(t *testing.T) {
	v := newRegionFixture(newGatedDeployment()).join(player.Standard)
	v.state.ExpiresAt = v.now + 10*clock.Second
	token := v.state
	isAcceptedByPeer := func() bool {
		state := token
		v.edges[1].ApplyPeerRenewal(v.now, &state)
		return v.now < state.ExpiresAt
	}
	for range 100 {
		if v.play(0, 1); !isAcceptedByPeer() {
			t.Fatalf("the peer refuses the token %d ms after its expiry, while the session plays", v.now-token.ExpiresAt)
		}
	}
	if v.advance(polling.Retention + 16*clock.Second); isAcceptedByPeer() {
		t.Error("the peer accepts the token over a minute after the session's last poll")
	}
}

func TestOnlyAStartingEdgeMayLackARenewal(t *testing.T) {
	v := newRegionFixture(newGatedDeployment()).join(player.Standard)
	e := v.edges[0]
	if e.MayLackRenewal(v.now, &v.state) {
		t.Error("an unexpired state may lack a renewal")
	}
	v.state.ExpiresAt = e.env.StartedAt - 1
	if !e.MayLackRenewal(v.now, &v.state) || e.MayLackRenewal(v.now+polling.Retention, &v.state) {
		t.Errorf("expected that a state which expired before the start may lack a renewal for only %d ms", polling.Retention)
	}
}
