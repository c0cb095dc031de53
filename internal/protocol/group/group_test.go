package group

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestParseAcceptsOnlyTheNamesOfGroups(t *testing.T) {
	indexed := topology.New(roletest.NewDeployment())
	id := ID{Device: 1, Slot: SlotCount - 1}
	if parsed, err := Parse(indexed, id.Format(indexed)); err != nil || parsed != id {
		t.Errorf("Parse(%q) = %v, %v", id.Format(indexed), parsed, err)
	}
	for _, name := range []string{"", "g0-0-0", "g0-0-0-4", "g0-0-0--1", "g0-0-16-0", "g0-99-0-0", "g7-0-0-0", "g0-0-0-00", "g0-0-0-0x"} {
		if _, err := Parse(indexed, name); err == nil {
			t.Errorf("Parse accepts %q", name)
		}
	}
}

func TestGroupsShareSessionsAndRungsEvenly(t *testing.T) {
	indexed := topology.New(roletest.NewDeployment())
	ladder := indexed.Channels[0].Ladder
	halfway := &message.GroupDecision{CeilingsKbps: []uint32{(ladder[1] + ladder[2]) / 2}}
	for _, stride := range []uint64{1, 4, 1 << 32, 1 << 48} {
		var counts [SlotCount]int
		var higherCount int
		for session := range uint64(4000) {
			id := Assign(indexed, 0, session*stride)
			counts[id.Slot]++
			if id.SelectKbps(indexed, 0, halfway) == ladder[2] {
				higherCount++
			}
		}
		if slices.Min(counts[:]) < 850 || higherCount < 1800 || higherCount > 2200 {
			t.Errorf("sessions with stride %d: the groups have %v, and %d of 4000 get the higher rung", stride, counts, higherCount)
		}
	}
	halfway.Limits = []*message.GroupLimit{{Kbps: ladder[2] - 1}, {Device: 1, Kbps: 1}, {Channel: new(uint32(1)), Kbps: 1}}
	for slot := range SlotCount {
		if kbps := (ID{Slot: slot}).SelectKbps(indexed, 0, halfway); kbps != ladder[1] {
			t.Errorf("slot %d gets %d kbit/s under its limit, expected %d", slot, kbps, ladder[1])
		}
	}
}

// buildRecord returns a record with one decision for PoP 0, whose evidence is fresh.
func buildRecord(at clock.Millis, kbps uint32) *message.ShardRecord {
	return &message.ShardRecord{Epoch: 3, IssuedAtMs: int64(at), BudgetConfirmed: true, Groups: &message.GroupUpdate{
		CompleteUntilMs: int64(at + 500), Decisions: []*message.GroupDecision{{CeilingsKbps: []uint32{kbps}, EvidenceAtMs: int64(at)}},
	}}
}

func expectCeilings(t *testing.T, log *Log, kbpsByTime map[clock.Millis]uint32) {
	t.Helper()
	for at, expected := range kbpsByTime {
		if kbps := GetCeiling(log.GetHistory(0).Find(at), 0); kbps != expected {
			t.Errorf("the ceiling at %d ms is %d kbit/s, expected %d", at, kbps, expected)
		}
	}
}

func TestCommitDropsUnjustifiedRaises(t *testing.T) {
	for name, edit := range map[string]func(*message.ShardRecord){
		"old evidence":       func(r *message.ShardRecord) { r.Groups.Decisions[0].EvidenceAtMs -= int64(telemetry.MaxUsableAge + 1) },
		"no evidence":        func(r *message.ShardRecord) { r.Groups.Decisions[0].EvidenceAtMs = 0 },
		"unconfirmed budget": func(r *message.ShardRecord) { r.BudgetConfirmed = false },
	} {
		var log Log
		for index, kbps := range []uint32{2000, 3000, 1000, 900} {
			record := buildRecord(clock.Millis(index+1)*clock.Minute, kbps)
			edit(record)
			if kbps == 1000 {
				record.Groups.Decisions[0].Limits = []*message.GroupLimit{{Kbps: 500}}
			}
			log.Commit(record)
		}
		t.Log(name)
		// The last decision would end the limit.
		expectCeilings(t, &log, map[clock.Millis]uint32{60_499: Unlimited, 60_500: 2000, 150_000: 2000, 200_000: 1000, 300_000: 1000})
	}
}

func TestCopiesConvergeDespiteLostAndReorderedUpdates(t *testing.T) {
	var log, copied, restarted Log
	var updates []*message.GroupUpdate
	for index := range clock.Millis(4) {
		known := log.GetSequence()
		log.Commit(buildRecord(1000*(index+1), uint32(100*(index+1))))
		updates = append(updates, log.BuildUpdate(0, known))
	}
	for _, index := range []int{0, 2, 1, 0} {
		copied.Apply(updates[index])
	}
	if copied.GetSequence() != 2 || copied.GetCompleteUntil() != 2500 {
		t.Errorf("the copy has sequence %d and is complete until %d ms, expected 2 and 2500", copied.GetSequence(), copied.GetCompleteUntil())
	}
	restarted.Apply(updates[3])
	for _, other := range []*Log{&copied, &restarted} {
		other.Apply(log.BuildUpdate(0, other.GetSequence()))
		if !proto.Equal(other.BuildUpdate(0, 0), log.BuildUpdate(0, 0)) {
			t.Errorf("a copy is %v, expected %v", other.BuildUpdate(0, 0), log.BuildUpdate(0, 0))
		}
	}
}

func TestCancellationRestoresTheListedCeiling(t *testing.T) {
	var log, copied Log
	log.Commit(buildRecord(1000, 3000))
	copied.Apply(log.BuildUpdate(0, 0))
	log.Commit(buildRecord(2000, 1000))
	log.Commit(buildRecord(3000, 500))
	if log.IsOverdue(2499+MaxDecisionWait, 1) || !log.IsOverdue(2500+MaxDecisionWait, 1) || log.IsOverdue(clock.Hour, 3) {
		t.Error("the second decision must be overdue from MaxDecisionWait after its effect, unless it is delivered")
	}
	for range 2 {
		log.Commit(&message.ShardRecord{Groups: &message.GroupUpdate{CompleteUntilMs: 60_000, CancelledSequence: 2}})
	}
	copied.Apply(log.BuildUpdate(0, copied.GetSequence()))
	for _, other := range []*Log{&log, &copied} {
		expectCeilings(t, other, map[clock.Millis]uint32{1500: 3000, 2500: 3000, 70_000: 3000})
	}
}

func TestResumeKeepsTheListedCeilingsAndContinuesWithTheLowestRung(t *testing.T) {
	var restored, copied Log
	restored.Commit(buildRecord(1000, 3000))
	copied.Commit(buildRecord(1000, 3000))
	copied.Commit(buildRecord(2000, 1000))
	restored.Resume(4, 5000, 5000)
	// The leader repeats the whole log until it learns of its delivery.
	for range 2 {
		copied.Apply(restored.BuildUpdate(0, 2))
		expectCeilings(t, &copied, map[clock.Millis]uint32{1500: 3000, 2500: 1000, 5000: 0})
	}
	if copied.GetSequence() != 5001 {
		t.Errorf("sequence = %d, expected 5001", copied.GetSequence())
	}
}

func TestHistoryIsBounded(t *testing.T) {
	for interval, expectedLength := range map[clock.Millis]int{clock.Second: maxHistoryLength, clock.Hour: int(retention/clock.Hour) + 2} {
		var log Log
		for index := range clock.Millis(2 * maxHistoryLength) {
			log.Commit(buildRecord((index+1)*interval, 1000))
		}
		if length := len(log.GetHistory(0)); length != expectedLength {
			t.Errorf("decisions every %d ms leave %d, expected %d", interval, length, expectedLength)
		}
	}
}
