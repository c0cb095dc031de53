package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// The first credit is short, and a move of other viewers to the premium PoP takes it. All nodes run, and the cap pays for about 1,500 kbit/s.
func TestHeldCeilingsFallByOneRungWhileCreditIsShort(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkHeldCeilings(t, true))
	require.ExpectedFailure(t, "grant-without-a-reduced-step", `two rungs or more is [1-9]`, checkHeldCeilings(t, false))
}

// checkHeldCeilings returns an error if a ceiling that cannot rise falls to the floor. Unless isRenewed is set, its players reach no edge.
func checkHeldCeilings(t *testing.T, isRenewed bool) error {
	const heldCount = 50
	options := newFieldOptions(3*time.Minute, 1800)
	options.kinds = []player.Kind{player.Module}
	w := newWorld(t, options)
	w.runUntil(6)
	getRung := func(v *viewer) int { return v.ceiling.RungAt(v.getChannel(w).Ladder, w.now) }
	w.propose = func(v *viewer) (topology.PopID, int) {
		path, rung := w.followTarget(v)
		if v.id <= heldCount && v.path != topology.NoPop {
			rung, v.isStale, v.reachesNoEdge = getRung(v), true, !isRenewed
		} else if v.id%4 == 0 {
			path = roletest.PremiumPop
		}
		return path, rung
	}
	var previousRungs [heldCount]int
	var cutCount float64
	for seconds := 7.0; seconds <= 66; seconds++ {
		w.runUntil(seconds)
		for index, v := range w.viewers[:heldCount] {
			if getRung(v) == 0 && previousRungs[index] > 1 {
				cutCount++
			}
			previousRungs[index] = getRung(v)
		}
	}
	w.requireWithinCap()
	return checkRange("falls to the floor by two rungs or more", cutCount, 0, 0)
}
