package replica

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// The model follows one fact: an entry, or a vote that was cast in some term. Replica 0, a leader or a candidate,
// collects a quorum for it. From then on, the replicas that have recovered without the fact must never be a quorum,
// because they could elect a leader that lacks the entry, or a second leader in that term.
//
// The search covers any number of disk losses in any order, with a minority lost at each instant. A delayed response is
// a delayed decision of the collector, and a delayed answer is a delayed end of recovery. A restart that keeps the fact
// is left out, since it only draws a new generation and interrupts probe rounds.

type replicaSet = uint8

type probeRoundPhase uint8

const (
	phaseNone probeRoundPhase = iota
	phaseWitnesses
	phaseFirstProbeRound
	phaseSecondProbeRound
)

type modelProbeRound struct {
	phase    probeRoundPhase
	answered replicaSet
}

type modelState struct {
	holders replicaSet
	// known are the replicas whose current generation the collector has seen, and counted are those that responded
	// in its current round.
	known, counted        replicaSet
	collecting, committed bool
	// probeRounds has a phase for each replica that lost the fact and has not recovered.
	probeRounds [5]modelProbeRound
}

// modelRule is the recovery rule. Each flag removes one part of it.
type modelRule struct {
	replicaCount                                                  int
	skipsRecovery, needsOneWitnessLess, countsRecoveringWitnesses bool
	needsOneProbeRound, keepsResponses, keepsGenerationOnProbe    bool
}

type modelStep struct {
	action        string
	replica, peer int
}

func (s modelState) findLost() (lost replicaSet) {
	for index, probeRound := range s.probeRounds {
		if probeRound.phase != phaseNone {
			lost |= 1 << index
		}
	}
	return lost
}

func (r modelRule) listOthers(index int) replicaSet { return (1<<r.replicaCount - 1) &^ (1 << index) }

func (r modelRule) visitSuccessors(s modelState, visit func(modelState, modelStep)) {
	if s.collecting && bits.OnesCount8(s.counted)+1 >= computeQuorum(r.replicaCount) {
		visit(modelState{holders: s.holders, committed: true, probeRounds: s.probeRounds}, modelStep{action: "commit by"})
	}
	lost := s.findLost()
	for index := range r.replicaCount {
		bit := replicaSet(1) << index
		if (s.holders|lost)&bit != 0 && bits.OnesCount8(lost|bit) <= (r.replicaCount-1)/2 {
			for _, phase := range []probeRoundPhase{phaseWitnesses, phaseFirstProbeRound} {
				visit(r.loseDisk(s, index, phase), modelStep{action: "disk loss of", replica: index})
			}
		}
		if lost&bit == 0 {
			if s.collecting && index > 0 {
				visit(r.respond(s, bit), modelStep{action: "response of", replica: index})
				visit(r.announce(s, bit), modelStep{action: "announcement of", replica: index})
			}
			continue
		}
		if next, ok := r.finishProbeRound(s, index); ok {
			visit(next, modelStep{action: "end of probe round of", replica: index})
		}
		for peer := range r.replicaCount {
			if (r.listOthers(index)&^s.probeRounds[index].answered)&(1<<peer) != 0 {
				visit(r.probe(s, index, peer), modelStep{"probe by", index, peer})
			}
		}
	}
}

func (r modelRule) loseDisk(s modelState, index int, phase probeRoundPhase) modelState {
	bit := replicaSet(1) << index
	s.holders &^= bit
	s.known &^= bit
	if index == 0 {
		s.collecting = false
		s.known = 0
		s.counted = 0
	}
	for other, probeRound := range s.probeRounds {
		// The replica's next answer has another incarnation than its previous one, so another probe round must follow.
		if probeRound.phase == phaseFirstProbeRound && !r.needsOneProbeRound {
			s.probeRounds[other].answered &^= bit
		} else if probeRound.phase == phaseSecondProbeRound && probeRound.answered&bit == 0 {
			s.probeRounds[other] = modelProbeRound{phaseFirstProbeRound, r.listOthers(other) &^ bit}
		}
	}
	if !r.skipsRecovery {
		s.probeRounds[index] = modelProbeRound{phase: phase}
	}
	return s
}

// respond counts only if the generation is known, since a new one starts a round that the response does not echo.
func (r modelRule) respond(s modelState, bit replicaSet) modelState {
	s.holders |= bit
	s.counted |= bit & s.known
	return r.announce(s, bit)
}

func (r modelRule) announce(s modelState, bit replicaSet) modelState {
	if s.known&bit == 0 && !r.keepsResponses {
		s.counted = 0
	}
	s.known |= bit
	return s
}

func (r modelRule) probe(s modelState, index, peer int) modelState {
	peerBit := replicaSet(1) << peer
	if !r.keepsGenerationOnProbe {
		s.known &^= peerBit
	}
	switch probeRound := &s.probeRounds[index]; {
	case s.holders&peerBit != 0:
		s.holders |= 1 << index
		*probeRound = modelProbeRound{}
	case probeRound.phase != phaseWitnesses || s.findLost()&peerBit == 0 || r.countsRecoveringWitnesses:
		probeRound.answered |= peerBit
	}
	return s
}

func (r modelRule) finishProbeRound(s modelState, index int) (modelState, bool) {
	probeRound := &s.probeRounds[index]
	isComplete := probeRound.answered == r.listOthers(index)
	if probeRound.phase == phaseWitnesses {
		required := computeWitnessCount(r.replicaCount)
		if r.needsOneWitnessLess {
			required--
		}
		isComplete = bits.OnesCount8(probeRound.answered) >= required
	}
	if probeRound.phase == phaseFirstProbeRound && !r.needsOneProbeRound {
		*probeRound = modelProbeRound{phase: phaseSecondProbeRound}
	} else {
		*probeRound = modelProbeRound{}
	}
	return s, isComplete
}

// search returns the number of reachable states, or a shortest schedule that loses the fact.
func (r modelRule) search() (stateCount int, schedule string) {
	type edge struct {
		parent modelState
		step   modelStep
	}
	initial := modelState{holders: 1, collecting: true}
	edges := map[modelState]edge{initial: {}}
	for queue := []modelState{initial}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if current.committed && r.replicaCount-bits.OnesCount8(current.holders|current.findLost()) >= computeQuorum(r.replicaCount) {
			var steps []string
			for ; current != initial; current = edges[current].parent {
				steps = append(steps, edges[current].step.String())
			}
			slices.Reverse(steps)
			return len(edges), strings.Join(steps, "; ")
		}
		r.visitSuccessors(current, func(next modelState, step modelStep) {
			if _, seen := edges[next]; !seen {
				edges[next] = edge{current, step}
				queue = append(queue, next)
			}
		})
	}
	return len(edges), ""
}

func (s modelStep) String() string {
	if s.action == "probe by" {
		return fmt.Sprintf("%s %d of %d", s.action, s.replica, s.peer)
	}
	return fmt.Sprintf("%s %d", s.action, s.replica)
}

func TestModelOfRecoveryRuleLosesNothing(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 4, 5} {
		stateCount, schedule := modelRule{replicaCount: replicaCount}.search()
		t.Logf("%d replicas: %d states", replicaCount, stateCount)
		if schedule != "" {
			t.Errorf("%d replicas lose the fact: %s", replicaCount, schedule)
		}
	}
}

func TestModelCatchesWeakenedRules(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]modelRule{
		"plain Raft with 3":               {replicaCount: 3, skipsRecovery: true},
		"plain Raft with 5":               {replicaCount: 5, skipsRecovery: true},
		"one witness less with 3":         {replicaCount: 3, needsOneWitnessLess: true},
		"one witness less with 5":         {replicaCount: 5, needsOneWitnessLess: true},
		"recovering witnesses":            {replicaCount: 5, countsRecoveringWitnesses: true},
		"one probe round of all replicas": {replicaCount: 5, needsOneProbeRound: true},
		"responses of an older round":     {replicaCount: 5, keepsResponses: true},
		"no generation after a probe":     {replicaCount: 5, keepsGenerationOnProbe: true},
	} {
		_, schedule := rule.search()
		t.Logf("%s: %s", name, schedule)
		if schedule == "" {
			t.Errorf("the model found no loss with the weakened rule %q", name)
		}
	}
}
