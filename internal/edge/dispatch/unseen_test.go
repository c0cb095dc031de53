package dispatch

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const passiveTopKbps = 4500

// unseenAudience has 100 passive players on alpha that never report, and 50 standard players on bravo.
type unseenAudience struct {
	*fixture
	polling []Session
}

func newUnseenAudience() *unseenAudience {
	a := &unseenAudience{fixture: newFixture(policy.MPC), polling: make([]Session, 50)}
	for index := range a.polling {
		a.RecordMove(a.now, &a.polling[index], &Request{Report: &player.Report{Kind: player.Standard, Path: topology.NoPop}}, bravo)
	}
	a.play(3 * clock.Minute)
	for range 100 {
		a.RecordMove(a.now, &Session{}, &Request{Report: &player.Report{Kind: player.Passive, Path: topology.NoPop, MaxKbps: passiveTopKbps}}, alpha)
	}
	return a
}

func (a *unseenAudience) play(duration clock.Millis) {
	poll := buildPoll(bravo, 50_000)
	for slot := range int(duration / slotLength) {
		slotsPerPoll := int(a.intervalMs) / int(slotLength)
		for index := slot % slotsPerPoll; index < len(a.polling); index += slotsPerPoll {
			a.Observe(a.now, &a.polling[index], &poll, true)
		}
		a.advance(slotLength)
	}
}

func (a *unseenAudience) requireFixedCount(t *testing.T, pop topology.PopID, expectedCount float64) {
	t.Helper()
	counts := a.BuildObservation(a.now, pop).GetAudience()
	if math.Abs(float64(counts.GetFixedCount())-expectedCount) > 0.05*expectedCount+0.5 {
		t.Errorf("PoP %d has %.1f players without a ceiling, expected %.0f", pop, counts.GetFixedCount(), expectedCount)
	}
}

func TestUnseenPlayersCountAsLoadAndLeaveWithTheOthers(t *testing.T) {
	a := newUnseenAudience()
	a.play(10 * clock.Minute)
	a.requireFixedCount(t, alpha, 100)
	if counts := a.BuildObservation(a.now, alpha).GetAudience(); math.Abs(float64(counts.GetFixedKbps()/counts.GetFixedCount())-passiveTopKbps) > 10 {
		t.Errorf("the unseen audience is %v, expected %d kbit/s for each player", counts, passiveTopKbps)
	}
	all := a.polling
	for _, pollingCount := range []int{30, 50, 0} {
		a.polling = all[:pollingCount]
		a.play(3 * clock.Minute)
		a.requireFixedCount(t, alpha, 2*float64(pollingCount))
	}
}

func TestUnseenPlayersLeaveAFailingPop(t *testing.T) {
	a := newUnseenAudience()
	for range 30 {
		a.RecordSignal(a.now, alpha, &message.PopSignal{State: message.PopState_POP_STATE_FAILING})
		a.play(2 * clock.Second)
	}
	a.requireFixedCount(t, alpha, 0)
	a.requireFixedCount(t, bravo, 150)
}

func TestPromptLogsReplaceTheUnseenPlayers(t *testing.T) {
	a := newUnseenAudience()
	a.Observe(a.now, &Session{}, &player.Report{Kind: player.Passive, Path: alpha}, true)
	a.play(2 * clock.Second)
	a.requireFixedCount(t, alpha, 1)
}
