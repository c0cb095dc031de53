package edge

import (
	"fmt"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const loggedViewerCount = 40

// loggedAudience is passive players on PoPs without a gate, whose log both edges get.
type loggedAudience struct {
	*regionFixture
	t      *testing.T
	tokens []playback.State
	// flags are those of each line. A line without CMCD has none.
	flags player.ReportFlags
}

func newLoggedAudience(t *testing.T, flags player.ReportFlags) *loggedAudience {
	a := &loggedAudience{regionFixture: newRegionFixture(roletest.NewDeployment()), t: t, flags: flags}
	for index := range loggedViewerCount {
		state := playback.NewState(uint64(index+1), 0, a.now+clock.Hour)
		state.Kind = player.Passive
		if _, isAdmitted := a.edges[index%2].Join(a.now, &state); !isAdmitted {
			t.Fatalf("viewer %d was not admitted", index)
		}
		a.tokens = append(a.tokens, state)
	}
	return a
}

// play posts a line of each viewer every 2 s, and returns the number that the edges accepted of the last ones.
func (a *loggedAudience) play(duration clock.Millis) (acceptedCount int) {
	for range duration / (2 * clock.Second) {
		a.advance(2 * clock.Second)
		acceptedCount = 0
		for _, e := range a.edges {
			for _, token := range a.tokens {
				line := polling.Measurement{At: a.now, Path: token.Path, Flags: a.flags, BitrateKbps: 730}
				records := []polling.Record{{State: token, Measurement: line, Source: polling.FromReplicatedLog}}
				// A reporter sends the line to an edge that owns the session.
				var ownerships [1]polling.Ownership
				e.FindOwnerships(a.now, records, ownerships[:])
				if e.HandleRecords(a.now, records); records[0].Outcome == polling.RecordAccepted {
					acceptedCount++
				}
				if (ownerships[0] == polling.OwnedByLog) != (records[0].Outcome == polling.RecordAccepted) {
					a.t.Fatalf("the ownership is %d, and the line's outcome %d", ownerships[0], records[0].Outcome)
				}
			}
		}
	}
	return acceptedCount
}

// checkCount compares the viewers of the edges' statuses, and those from which the pop-agents estimate the load, with expected.
func (a *loggedAudience) checkCount(expected int) error {
	var statusCount, loadCount int
	for _, e := range a.edges {
		for _, pop := range e.statistics.lastPass.GetPops() {
			statusCount += int(pop.PassiveCount)
		}
		for pop := range topology.PopID(len(e.GetTopology().Pops)) {
			loadCount += int(e.dispatcher.BuildObservation(a.now, pop).GetAudience().GetFixedCount())
		}
	}
	if statusCount != expected || loadCount != expected {
		return fmt.Errorf("the statuses have %d viewers and the observations %d, expected %d", statusCount, loadCount, expected)
	}
	return nil
}

// restartEdge gives the edge at index a new incarnation.
func (a *loggedAudience) restartEdge(index int, incarnation uint64) {
	env, outbox := roletest.NewEnvironment(a.edges[index].env.Self, incarnation)
	env.Settings, env.StartedAt = a.edges[index].env.Settings, a.now
	a.edges[index], a.outboxes[index] = New(env, nil), outbox
}

func TestPassivePlayerOfAReplicatedLogCountsOnce(t *testing.T) {
	for _, flags := range []player.ReportFlags{0, player.HasBitrate} {
		a := newLoggedAudience(t, flags)
		if acceptedCount := a.play(clock.Minute); acceptedCount != loggedViewerCount {
			t.Errorf("with flags %v the edges accepted %d lines, expected %d", flags, acceptedCount, loggedViewerCount)
		}
		require.NoError(t, a.checkCount(loggedViewerCount))
		// The ledger has reserved these players as unseen ones.
		for _, audience := range a.audiences {
			if audience.ViewerCount != 0 || len(audience.Pops) > 0 {
				t.Errorf("an edge reported %v to the budget, expected no session", audience)
			}
		}
		a.advance(45 * clock.Second)
		require.NoError(t, a.checkCount(0))
	}
}

func TestPassivePlayerOfAReplicatedLogCountsOnceAfterRestarts(t *testing.T) {
	a := newLoggedAudience(t, 0)
	for index := range a.edges {
		a.play(10 * clock.Second)
		a.restartEdge(index, uint64(10+index))
		a.play(8 * clock.Second)
		require.NoError(t, a.checkCount(loggedViewerCount))
	}
}

func TestEdgeReleasesThePassivePlayersOfAPeerThatReturns(t *testing.T) {
	a := newLoggedAudience(t, 0)
	a.play(10 * clock.Second)
	for _, token := range a.tokens {
		a.edges[0].peers.peers[0].receivedAt = 0
		records := []polling.Record{{State: token, Measurement: polling.Measurement{At: a.now, Path: token.Path}, Source: polling.FromReplicatedLog}}
		if a.edges[0].HandleRecords(a.now, records); records[0].Outcome != polling.RecordAccepted {
			t.Fatalf("without its peer, the edge gave the outcome %d for session %d", records[0].Outcome, token.Session)
		}
	}
	a.play(6 * clock.Second)
	require.NoError(t, a.checkCount(loggedViewerCount))
}

func TestPassivePlayerOfAReplicatedLogCountsAfterItsPoolMemberHasEnded(t *testing.T) {
	deployment := roletest.NewDeployment()
	pool := deployment.Nodes[slices.IndexFunc(deployment.Nodes, func(node config.Node) bool { return node.Name == "edge-2" })]
	pool.Name, pool.IsPool = "pool", true
	deployment.Nodes = append(deployment.Nodes, pool)
	a := &loggedAudience{regionFixture: newRegionFixture(deployment), t: t, tokens: []playback.State{playback.NewState(1, 0, roletest.Start+clock.Hour)}}
	a.tokens[0].Kind, a.tokens[0].Path, a.tokens[0].Ceiling.Clock = player.Passive, roletest.AlphaPop, player.NewClockID(99)
	if acceptedCount := a.play(clock.Minute); acceptedCount > 1 {
		t.Errorf("%d edges accepted the line, expected at most 1", acceptedCount)
	}
	require.NoError(t, a.checkCount(1))
}

func TestPassivePlayerOfALogCountsBeyondItsToken(t *testing.T) {
	a := newLoggedAudience(t, 0)
	for index := range a.tokens {
		a.tokens[index].ExpiresAt = a.now + 10*clock.Second
	}
	a.play(clock.Minute)
	a.restartEdge(0, 10)
	a.play(clock.Minute)
	require.NoError(t, a.checkCount(loggedViewerCount))
}

func TestOnlyAnEdgeWithPopAgentsSettlesTheRouteOfAPassivePlayer(t *testing.T) {
	for _, test := range []struct {
		reachesPeer bool
		expected    polling.Ownership
	}{{true, polling.NotOwned}, {false, polling.OwnedTentatively}} {
		a := newLoggedAudience(t, 0)
		a.play(10 * clock.Second)
		cutOff, healthy := a.edges[0], a.edges[1]
		for end := a.now + 10*clock.Second; a.now < end; {
			a.now += role.TickInterval
			a.renewPermissions(healthy)
			for index, e := range a.edges {
				e.Tick(a.now)
				for _, sent := range roletest.Take[*message.EdgeHealth](a.outboxes[index]) {
					if test.reachesPeer {
						a.edges[1-index].Receive(a.now, e.env.Self, sent.Payload)
					}
				}
			}
		}
		for _, token := range a.tokens {
			records := []polling.Record{{State: token, Measurement: polling.Measurement{Path: token.Path}, Source: polling.FromReplicatedLog}}
			var ownerships [2]polling.Ownership
			cutOff.FindOwnerships(a.now, records, ownerships[:1])
			healthy.FindOwnerships(a.now, records, ownerships[1:])
			if expected := [2]polling.Ownership{test.expected, polling.OwnedByLog}; ownerships != expected {
				t.Fatalf("with reachesPeer %t, the ownerships of session %d are %v, expected %v", test.reachesPeer, token.Session, ownerships, expected)
			}
		}
	}
}
