package direct

import (
	"errors"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestReplyMustAgreeWithItsSignedState(t *testing.T) {
	const (
		session  = 7
		issuedAt = 1000
	)
	c := &Client{
		Options: Options{Topology: topology.New(scenario.Default().BuildDeployment(time.Time{}))},
		reloads: playback.NewSigner(playback.Reload, func(pki.KeyPurpose) []pki.Key { return []pki.Key{{Secret: []byte("key")}} }),
	}
	for name, alter := range map[string]func(*client.Reply, *playback.State){
		"nothing":             func(*client.Reply, *playback.State) {},
		"the session":         func(_ *client.Reply, state *playback.State) { state.Session++ },
		"the hold":            func(reply *client.Reply, _ *playback.State) { reply.CeilingHoldMs++ },
		"the end of a step":   func(reply *client.Reply, _ *playback.State) { reply.Grant[1].UntilMs++ },
		"the bucket's rate":   func(reply *client.Reply, _ *playback.State) { reply.Grant[0].BucketKbps++ },
		"the name of the PoP": func(reply *client.Reply, _ *playback.State) { reply.Pathways[0] = "alpha-r10-1" },
	} {
		state := playback.NewState(session, 0, 0)
		state.Kind = player.Module
		state.IssuedAt = issuedAt
		state.Ceiling = player.Grant{Kbps: 3000, CeilingUntil: issuedAt + 10_000, ReducedUntil: issuedAt + 20_000}
		reply := &client.Reply{TTLSeconds: 2, Pathways: []string{"alpha-r01-1"}, CeilingHoldMs: 10_000}
		for _, step := range state.Ceiling.ListSteps(&c.Topology.Channels[0]) {
			reply.Grant = append(reply.Grant, client.GrantStep{BucketKbps: int(step.BucketKbps), UntilMs: int64(step.Until - issuedAt)})
		}
		alter(reply, &state)
		reply.State = string(c.reloads.AppendSigned(nil, &state))
		err := c.convertReply(&edgeTarget{}, session, reply, 0, &polling.Poll{})
		if errors.Is(err, client.ErrInvalidReply) == (name == "nothing") {
			t.Errorf("after a change of %s, the error is %v", name, err)
		}
	}
}
