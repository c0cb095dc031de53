package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// edgePair is two edges that reach each other, and one standard session without a gate.
type edgePair struct {
	edges  [2]*fixture
	report player.Report
}

func newEdgePair() *edgePair {
	p := &edgePair{report: player.Report{Session: 1, Path: topology.NoPop, Kind: player.Standard}}
	for index, name := range []topology.NodeID{"edge-1", "edge-2"} {
		env, outbox := roletest.NewEnvironment(name, uint64(index+1))
		p.edges[index] = &fixture{now: roletest.Start, edge: New(env, nil), outbox: outbox}
	}
	p.advance(5, true)
	return p
}

// advance runs for secondCount seconds. The ledger answers the first edge, and the second if isAdopterAnswered is set.
func (p *edgePair) advance(secondCount int, isAdopterAnswered bool) {
	for range secondCount {
		for index, f := range p.edges {
			if index == 0 || isAdopterAnswered {
				f.edge.Receive(f.now, "ledger-1", &message.Allowance{
					Incarnation: f.edge.env.Incarnation, Version: int64(f.now), RequestMs: int64(f.now), AcknowledgedAtMs: int64(f.now),
					Schedule: &message.Schedule{Rates: []int64{1e14}}, ValidUntilMs: int64(f.now + clock.Hour), CapRate: 1e14, MeteredUntilMs: int64(f.now),
				})
			}
			f.advance(clock.Second)
			f.grantTokens(roletest.AlphaPop, 1e9)
		}
		for index, f := range p.edges {
			for _, sent := range roletest.Take[*message.EdgeHealth](f.outbox) {
				p.edges[1-index].edge.Receive(f.now, f.edge.env.Self, sent.Payload)
			}
		}
	}
}

// poll lets the session report pollCount times to the edge with the given index.
func (p *edgePair) poll(index, pollCount int, isAdopterAnswered bool) {
	for range pollCount {
		directive := p.edges[index].exchange(p.report)
		if directive.MoveTo != topology.NoPop {
			p.report.Path, p.report.MaxKbps = directive.MoveTo, directive.MaxKbps
		}
		p.report.Held, p.report.HeldIssuedAt, p.report.HeldIssuedClock = directive.Ceiling, directive.IssuedAt, directive.Clock
		p.advance(2, isAdopterAnswered)
	}
}

func (p *edgePair) expectFloors(t *testing.T, situation string, expected [2]bool) {
	t.Helper()
	for index, f := range p.edges {
		if rate := f.edge.limiter.GetStatus().FloorRate; (rate > 0) != expected[index] {
			t.Errorf("%s: edge %d has a floor rate of %d, expected a floor: %t", situation, index, rate, expected[index])
		}
	}
}

func TestFloorFollowsASessionBetweenRunningEdges(t *testing.T) {
	p := newEdgePair()
	p.poll(0, 1, true)
	p.poll(1, 20, false)
	p.expectFloors(t, "before the ledger has answered the adopter", [2]bool{true, true})
	p.poll(1, 5, true)
	p.expectFloors(t, "after it has", [2]bool{false, true})
	p.poll(0, 15, true)
	p.advance(120, true)
	p.expectFloors(t, "after the session has returned and paused", [2]bool{true, false})
}

func TestSessionThatAlternatesBetweenEdgesKeepsAFloor(t *testing.T) {
	for pollCount := 1; pollCount <= 4; pollCount++ {
		p := newEdgePair()
		for turn := range 6 {
			p.poll(turn%2, pollCount, true)
		}
		p.advance(120, true)
		if p.edges[1].edge.limiter.GetStatus().FloorRate == 0 {
			t.Errorf("with %d polls at each edge, the last edge has no floor for the paused session", pollCount)
		}
	}
}

func TestSessionThatAlternatesBetweenEdgesHasOneFloor(t *testing.T) {
	const turnCount = 60
	p := newEdgePair()
	doubleCount := 0
	for turn := range turnCount {
		p.poll(turn%2, 1, true)
		if p.edges[0].edge.limiter.GetStatus().FloorRate > 0 && p.edges[1].edge.limiter.GetStatus().FloorRate > 0 {
			doubleCount++
		}
	}
	var violation error
	if doubleCount > turnCount/2 {
		violation = fmt.Errorf("both edges reserve the floor after %d of %d polls", doubleCount, turnCount)
	}
	require.ExpectedFailure(t, "alternating_polls_reserve_twice", violation)
}
