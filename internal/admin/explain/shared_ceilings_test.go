package explain

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/audit"
)

func TestExplanationHasTheCommittedRungsOfSharedPlaylists(t *testing.T) {
	t.Run("log of an earlier release", func(t *testing.T) { checkSharedCeilings(t, false) })
	t.Run("settings changed since", func(t *testing.T) { checkSharedCeilings(t, true) })
}

func checkSharedCeilings(t *testing.T, hasDefaults bool) {
	deployment := roletest.NewDeployment()
	deployment.Providers[0].SharedPlaylists = true
	top, fileSystem := topology.New(deployment), disk.New()
	ladder := top.Channels[0].Ladder
	// The raise has no evidence, so the state machine drops it. The last record follows a snapshot.
	decisionByIndex := map[int]*message.GroupDecision{
		5:    {CeilingsKbps: []uint32{ladder[2]}},
		10:   {CeilingsKbps: []uint32{ladder[3]}},
		20:   {CeilingsKbps: []uint32{(ladder[1] + ladder[2]) / 2}},
		1900: {CeilingsKbps: []uint32{ladder[1]}, Limits: []*message.GroupLimit{{Kbps: ladder[0]}}},
	}
	var replayedSequences []uint64
	machine := controller.NewStateMachine(func(_ audit.Entry, _ *message.ShardRecord, _ []*message.Lease, decisions []*message.GroupDecision) {
		for _, decision := range decisions {
			replayedSequences = append(replayedSequences, decision.Sequence)
		}
	})
	writer := audit.NewWriter(audit.NewLog(fileSystem, "data", 0), machine, slog.New(slog.DiscardHandler))
	_, err := writer.Load(audit.Position{}, machine.Snapshot())
	require.NoError(t, err)
	for index := 1; index <= 2000; index++ {
		at := getRecordTime(index)
		record := &message.ShardRecord{Epoch: term, IssuedAtMs: int64(at), BudgetConfirmed: true, Groups: &message.GroupUpdate{CompleteUntilMs: int64(at) + 500}}
		if hasDefaults && index == 1 {
			record.Defaults = controller.BuildDefaults(top, 0)
		}
		if decision := decisionByIndex[index]; decision != nil {
			record.Groups.Decisions = []*message.GroupDecision{decision}
		}
		require.NoError(t, writer.Append(audit.Entry{Index: uint64(index), Term: term, At: at, Data: message.Encode(record)}))
	}
	require.NoError(t, writer.Close())
	if !slices.Equal(replayedSequences, []uint64{1, 2, 3}) {
		t.Errorf("the replay has the sequences %v, expected 1 to 3", replayedSequences)
	}
	if hasDefaults {
		changed := roletest.NewDeployment()
		changed.LadderKbps = []int{200, 900, 6000}
		top = topology.New(changed)
		explanation, err := Read(fileSystem, "data", top, Query{0, getRecordTime(2), 1})
		require.NoError(t, err)
		if rungsKbps := explanation.ListSharedRungs("alpha-1"); !slices.Equal(rungsKbps, slices.Repeat(ladder[len(ladder)-1:], 4)) {
			t.Errorf("before the first decision, the rungs are %v, expected the top of %v", rungsKbps, ladder)
		}
	}
	for atIndex, expectedCount := range map[int]int{15: 0, 30: 1, 2000: 0} {
		explanation, err := Read(fileSystem, "data", top, Query{0, getRecordTime(atIndex), 3})
		require.NoError(t, err)
		if earlier := explanation.SharedCeilings[0].Earlier; len(earlier) != expectedCount || expectedCount > 0 && earlier[0].RungsKbps[0] != ladder[2] {
			t.Errorf("at record %d, the earlier decisions are %+v, expected %d of %d kbit/s", atIndex, earlier, expectedCount, ladder[2])
		}
	}
	for atIndex, expected := range map[int][]uint32{
		15:   {ladder[2], ladder[2], ladder[2], ladder[2]},
		1800: {ladder[1], ladder[1], ladder[2], ladder[2]},
		2000: {ladder[0], ladder[0], ladder[0], ladder[0]},
	} {
		explanation, err := Read(fileSystem, "data", top, Query{0, getRecordTime(atIndex), 1})
		require.NoError(t, err)
		ceilings := explanation.SharedCeilings
		if len(ceilings) != 1 || !strings.HasPrefix(ceilings[0].Pop, "alpha") || !slices.Equal(slices.Sorted(slices.Values(ceilings[0].RungsKbps)), expected) ||
			ceilings[0].IsLimited != (atIndex == 2000) {
			t.Errorf("at record %d: %+v, expected the rungs %v", atIndex, ceilings, expected)
		}
	}
}
