package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// newRealignedWorld has windows of 10 minutes, a cap of capKbps for each of 40 modules, and a realignment that halves the first.
func newRealignedWorld(t *testing.T, capKbps float64) *world {
	options := newUngatedOptions(player.Module, 40, capKbps)
	options.window = 10 * time.Minute
	options.edit = func(d *config.Deployment) {
		d.Budget.Realignments = []config.Realignment{{At: (origin + 5*clock.Minute).Time()}}
	}
	return newWorld(t, options)
}

func removeRealignments(d *config.Deployment) { d.Budget.Realignments = nil }

func TestRemovalOfARealignmentNeedsACapThatPaysForTheLongerWindow(t *testing.T) {
	t.Parallel()
	w := newRealignedWorld(t, 600)
	w.runUntil(235)
	w.requireRefusalForMoney(removeRealignments)
}

func TestCapIsPendingUntilTheSlicesFitALengthenedWindow(t *testing.T) {
	t.Parallel()
	w := newRealignedWorld(t, 2000)
	w.runUntil(60)
	require.NoError(t, w.checkChange(removeRealignments))
	w.changeSettings(removeRealignments)
	var pendingCount float64
	w.afterStep = func() {
		if status := w.getStatus(0); status.Committed > status.Cap {
			if pendingCount++; !w.getLedgerStatus().IsCapPending {
				t.Fatalf("%d micro-dollars are committed, and the cap of %d is not pending", status.Committed, status.Cap)
			}
		}
	}
	w.runUntil(590)
	requireWithin(t, "seconds with a pending cap", pendingCount*step.Seconds(), 0.1, 5)
	w.requireWithinCap()
}

func TestOverrideDoesNotDelayTheCheckOfAChange(t *testing.T) {
	t.Parallel()
	w := newRealignedWorld(t, 2000)
	w.runUntil(60)
	leader := w.findLeader().core
	draft, err := settings.NewDraft(leader.GetHistory().GetCurrent(), w.now, "operator", "test")
	require.NoError(t, err)
	require.NoError(t, draft.AddOverride(&message.Override{Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{"cobalt-1"}}, clock.Hour))
	encoded, _, err := draft.Build()
	require.NoError(t, err)
	require.NoError(t, leader.ProposeSettings(w.now, encoded))
	w.runUntil(62)
	require.NoError(t, w.checkChange(func(d *config.Deployment) { d.Encoding.ReloadKbps = 10 }))
}
