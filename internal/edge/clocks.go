package edge

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/player"
)

// proofLifetime is how long a message proves a clock. In twice that time, two clocks drift by less than clock.MaxSkew.
const proofLifetime = 100 * clock.Second

// clockTable records which edges' clocks agree with this one's. A link delivers a message only if the sender's clock
// is within clock.MaxSkew, so an EdgeHealth proves that clock, and with a second link's error those that the sender
// has heard itself. That is how a restarted edge learns of its predecessor.
type clockTable struct {
	*player.Clocks
	// heardAt is the time of each clock's last message, and provenAt that of the last message that named it.
	heardAt, provenAt map[player.ClockID]clock.Millis
}

func newClockTable(incarnation uint64) clockTable {
	return clockTable{
		Clocks:  &player.Clocks{Own: player.NewClockID(incarnation)},
		heardAt: map[player.ClockID]clock.Millis{}, provenAt: map[player.ClockID]clock.Millis{},
	}
}

// record takes the clocks of a sibling's report, and returns true if the sibling is a new incarnation.
func (t *clockTable) record(now clock.Millis, reported *message.EdgeHealth) (isNew bool) {
	sender := player.ClockID(reported.Clock)
	if sender == 0 {
		return false
	}
	_, wasHeard := t.heardAt[sender]
	t.heardAt[sender], t.provenAt[sender] = now, now
	for _, id := range reported.HeardClocks {
		t.provenAt[player.ClockID(id)] = now
	}
	t.publishProven()
	return !wasHeard
}

func (t *clockTable) removeExpired(now clock.Millis) {
	isExpired := func(_ player.ClockID, at clock.Millis) bool { return now-at > proofLifetime }
	maps.DeleteFunc(t.heardAt, isExpired)
	maps.DeleteFunc(t.provenAt, isExpired)
	t.publishProven()
}

// publishProven follows insertions only, or deletions only, so equal lengths mean equal sets.
func (t *clockTable) publishProven() {
	if len(t.provenAt) != len(t.Proven) {
		t.Clocks = &player.Clocks{Own: t.Own, Proven: slices.Sorted(maps.Keys(t.provenAt))}
	}
}

func (t *clockTable) listHeard() (ids []uint32) {
	for _, id := range t.Proven {
		if _, isHeard := t.heardAt[id]; isHeard {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

// convertReport rewrites the echoed times of report as times on this edge's clock, which name no clock.
func (t *clockTable) convertReport(report *player.Report) {
	report.HeldIssuedAt, report.HeldIssuedClock = t.Convert(report.HeldIssuedAt, report.HeldIssuedClock), 0
	report.Held.HoldUntil, report.Held.Clock = t.Convert(report.Held.HoldUntil, report.Held.Clock), 0
}

// GetClocks returns the clocks whose times the edge can interpret.
func (e *Edge) GetClocks() *player.Clocks { return e.clocks.Clocks }
