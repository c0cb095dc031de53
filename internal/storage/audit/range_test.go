package audit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestReplayRangeHasEveryEntryThoughLeadersClocksDiffer(t *testing.T) {
	const entryCount = 4000
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := NewLog(disk.New(), "/data", 0)
		w := loadWriter(t, log, Position{})
		var entries []Entry
		var term uint64
		var clockOffset clock.Millis
		for index := uint64(1); index <= entryCount; index++ {
			if random.IntN(700) == 0 {
				term++
				clockOffset = clock.Millis(random.IntN(2)*random.IntN(entryCount)) * clock.Second
			}
			entry := buildEntry(index)
			entry.Term = term
			entry.At += clockOffset
			entries = append(entries, entry)
			require.NoError(t, w.Append(entry))
		}
		for range 20 {
			from := clock.Millis(random.IntN(entryCount)) * clock.Second
			until := from + clock.Millis(random.IntN(600))*clock.Second
			isOutside := func(entry Entry) bool { return entry.At < from || entry.At > until }
			var replayed counter
			require.NoError(t, log.ReplayRange(from, until, &replayed))
			if actual, expected := len(slices.DeleteFunc(replayed.applied, isOutside)), len(slices.DeleteFunc(slices.Clone(entries), isOutside)); actual != expected {
				t.Errorf("seed %d: %d entries from %d to %d, expected %d", seed, actual, from, until, expected)
			}
		}
	}
}

func TestReplayRangeAppliesNothingAfterItsEnd(t *testing.T) {
	var replayed counter
	require.NoError(t, createLog(t, 3000).ReplayRange(Beginning, buildEntry(700).At, &replayed))
	requireSameEntries(t, replayed.applied, 1, 700)
}
