// Package dispatch executes leases and their contingencies for each session inside an edge.
package dispatch

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// Session is the dispatcher's state for one session. The zero value is a new session.
type Session struct{}

// Tokens is the edge's stock of admission tokens.
type Tokens interface {
	// HasToken reports whether the edge can admit one more session to the PoP now.
	HasToken(topology.PopID) bool
	// GetSpareCount returns the PoP's headroom that no edge has spent.
	GetSpareCount(topology.PopID) int64
	// RecordShortage notes that a session would have used a token of the PoP.
	RecordShortage(topology.PopID)
}

// Request is one report and the decision that applies to it.
type Request struct {
	Report *player.Report
	// Measured is true if the report's measurements are recent enough to use.
	Measured bool
	// Lease is never nil; a default lease has Sequence 0.
	Lease                  *message.Lease
	Fresh, BudgetConfirmed bool
	// Dither is in [0, 1) and is constant for a session.
	Dither float32
}

// Proposal is the directive that the dispatcher asks the edge's guard for.
type Proposal struct {
	// StayRung is the ceiling if the session keeps its path.
	StayRung int
	// MoveTo is topology.NoPop to stay.
	MoveTo   topology.PopID
	MoveRung int
}

// Dispatcher chooses each session's path and ceiling within its cohort's lease.
type Dispatcher struct {
	ladder topology.Ladder
	tokens Tokens
}

// New returns a dispatcher with no observations.
func New(env node.Environment, tokens Tokens) *Dispatcher {
	return &Dispatcher{ladder: env.Settings.Topology.Ladder, tokens: tokens}
}

// Decide returns the proposal for one report.
func (d *Dispatcher) Decide(_ clock.Millis, _ *Session, r *Request) Proposal {
	proposal := Proposal{MoveTo: topology.NoPop}
	for index, pop := range r.Lease.Pops {
		rung := SelectRung(d.ladder, r.Lease.CeilingsKbps[index], r.Dither)
		if topology.PopID(pop) == r.Report.Path {
			return Proposal{StayRung: rung, MoveTo: topology.NoPop}
		}
		if proposal.MoveTo == topology.NoPop && d.tokens.HasToken(topology.PopID(pop)) {
			proposal.MoveTo, proposal.MoveRung = topology.PopID(pop), rung
		}
	}
	return proposal
}

// RecordMove notes that the guard accepted a proposed move or join.
func (d *Dispatcher) RecordMove(clock.Millis, *Session, *Request, topology.PopID) {}

// Remove forgets a session that has ended.
func (d *Dispatcher) Remove(*Session) {}

// Tick runs timers.
func (d *Dispatcher) Tick(clock.Millis) {}

// RecordSignal installs a pop-agent's estimate of a PoP.
func (d *Dispatcher) RecordSignal(clock.Millis, topology.PopID, *message.PopSignal) {}

// BuildObservation returns what the edge's sessions recently measured on a PoP, or nil.
func (d *Dispatcher) BuildObservation(clock.Millis, topology.PopID) *message.PopObservation {
	return nil
}

// Reconfigure installs updated settings.
func (d *Dispatcher) Reconfigure(_ clock.Millis, updated *settings.Settings) {
	d.ladder = updated.Topology.Ladder
}

// SelectRung returns a session's rung under ceilingKbps. If the ceiling is between two rungs, the share of dither
// values that get the higher one makes the mean equal to the ceiling.
func SelectRung(ladder topology.Ladder, ceilingKbps uint32, dither float32) int {
	rung := ladder.FindRung(ceilingKbps)
	if rung+1 < len(ladder) && ceilingKbps > ladder[rung] &&
		dither*float32(ladder[rung+1]-ladder[rung]) < float32(ceilingKbps-ladder[rung]) {
		return rung + 1
	}
	return rung
}
