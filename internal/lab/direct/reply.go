package direct

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

var errUndatedReply = errors.New("the edge has issued no directive for over a minute")

func newReplyError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", client.ErrInvalidReply, fmt.Sprintf(format, arguments...))
}

func verifyState(signer *playback.Signer, text string, session uint64) (playback.State, error) {
	state, isValid := signer.Verify([]byte(text))
	if !isValid || state.Session != session {
		return state, newReplyError("%q is no signed state of session %016x", text, session)
	}
	return state, nil
}

// convertReply checks reply against its signed state, and stores it in poll. Its durations count from delay before the
// edge's decision.
func (c *Client) convertReply(from *edgeTarget, session uint64, reply *client.Reply, delay clock.Millis, poll *polling.Poll) error {
	signedState, _, _ := strings.Cut(reply.State, "&estimate=")
	state, err := verifyState(c.reloads, signedState, session)
	if err != nil {
		return err
	}
	if state.PollDueAt-state.IssuedAt == math.MaxUint16 {
		return errUndatedReply
	}
	ttl := clock.Millis(reply.TTLSeconds) * clock.Second
	// Only a module gets X-ADMITTED.
	isAdmitted := reply.IsAdmitted || state.Kind != player.Module && state.Path != topology.NoPop
	poll.State = state
	poll.Reply = polling.Reply{
		RepliedAt: max(state.IssuedAt, state.PollDueAt-ttl), TTL: ttl, IsAdmitted: isAdmitted, MayDefer: reply.MayDefer,
		UsePeer: !strings.HasSuffix(reply.Origin, "//"+from.address),
	}
	poll.Pathways, err = c.convertPathways(&state, reply.Pathways)
	return errors.Join(err, c.checkGrant(reply, &state, poll.RepliedAt-delay))
}

func (c *Client) convertPathways(state *playback.State, names []string) (pathways player.Pathways, err error) {
	for _, name := range names {
		pop, isFound := c.Topology.FindPop(name)
		if !isFound || !slices.Contains(c.Topology.Regions[state.Cohort.Region()].Pops, pop) {
			return pathways, newReplyError("pathway %q is no PoP of the region of session %016x", name, state.Session)
		}
		pathways.Add(pop)
	}
	return pathways, nil
}

// checkGrant compares what a player enforces with what the budget has paid for.
func (c *Client) checkGrant(reply *client.Reply, state *playback.State, origin clock.Millis) error {
	holdUntil := state.Ceiling.CeilingUntil
	if state.Kind != player.Module {
		holdUntil = max(holdUntil, state.Ceiling.ReducedUntil)
	}
	if lifetime := holdUntil - origin; lifetime > 0 && reply.CeilingHoldMs != int64(lifetime) {
		return newReplyError("X-CEILING-HOLD-MS is %d, expected %d for the state %+v", reply.CeilingHoldMs, lifetime, *state)
	}
	if state.Kind != player.Module {
		return nil
	}
	steps := state.Ceiling.ListSteps(&c.Topology.Channels[state.Channel])
	isEqual := func(sent client.GrantStep, paid player.GrantStep) bool {
		return sent.BucketKbps == int(paid.BucketKbps) && sent.UntilMs == int64(max(0, paid.Until-origin))
	}
	if !slices.EqualFunc(reply.Grant, steps[:], isEqual) {
		return newReplyError("X-GRANT is %+v, expected the steps %+v from %d", reply.Grant, steps, origin)
	}
	return nil
}
