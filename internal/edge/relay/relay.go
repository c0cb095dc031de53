// Package relay defines the batches in which a trusted relay exchanges the messages of many players with one edge. The
// simulator is such a relay, both in virtual time and over HTTP.
package relay

import (
	"fmt"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// Core is the part of an edge's core that a relay calls.
type Core interface {
	HandleReports(now clock.Millis, reports []player.Report, directives []player.Directive)
	Join(now clock.Millis, state *playback.State) (pathways player.Pathways, isAdmitted bool)
	HandlePolls(now clock.Millis, polls []polling.Poll)
	HandleRecords(now clock.Millis, records []polling.Record)
	GetTopology() *topology.Topology
}

// Messages is a batch for one edge, and then also the replies.
type Messages struct {
	Reports []player.Report
	// Directives has the length of Reports. Answer overwrites each element.
	Directives []player.Directive
	// Joins are calls of the session API. Only State is sent, and State, RepliedAt, Pathways and IsAdmitted are returned.
	Joins   []polling.Poll
	Polls   []polling.Poll
	Records []polling.Record
}

// Answer passes the messages to core, and stores the replies in m.
func (m *Messages) Answer(now clock.Millis, core Core) {
	if len(m.Records) > 0 {
		core.HandleRecords(now, m.Records)
	}
	if len(m.Reports) > 0 {
		core.HandleReports(now, m.Reports, m.Directives)
	}
	if len(m.Polls) > 0 {
		core.HandlePolls(now, m.Polls)
	}
	for index := range m.Joins {
		join := &m.Joins[index]
		join.Reply = polling.Reply{RepliedAt: now}
		join.Pathways, join.IsAdmitted = core.Join(now, &join.State)
	}
}

// ValidateStates returns an error if a state names a channel, cohort or PoP that t lacks. The core trusts states,
// because a player can only send signed ones.
func (m *Messages) ValidateStates(t *topology.Topology) (err error) {
	isPop := func(pop topology.PopID) bool { return pop == topology.NoPop || int(pop) < len(t.Pops) }
	validate := func(s *playback.State, pathway, measuredPath topology.PopID) {
		hasPops := isPop(s.Path) && isPop(s.PreviousPath) && isPop(s.PricedPath) && isPop(pathway) && isPop(measuredPath)
		if err == nil && (!hasPops || int(s.Channel) >= len(t.Channels) || !t.HasCohort(s.Cohort)) {
			err = fmt.Errorf("a message of session %016x names a channel, cohort or PoP that is not in the deployment", s.Session)
		}
	}
	for _, polls := range [][]polling.Poll{m.Joins, m.Polls} {
		for index := range polls {
			validate(&polls[index].State, polls[index].Pathway, polls[index].Measurement.Path)
		}
	}
	for index := range m.Records {
		validate(&m.Records[index].State, topology.NoPop, m.Records[index].Measurement.Path)
	}
	return err
}
