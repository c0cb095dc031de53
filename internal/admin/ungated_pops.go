package admin

import (
	"context"
	"errors"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// checkRaisedFloors returns an error if next raises the floors of the present players beyond what the cap pays for. The rise of a
// price alone is never refused, because the operator does not choose it.
func (s *server) checkRaisedFloors(ctx context.Context, base, next *settings.Settings) (err error) {
	_ = waitForCommit(ctx, func() bool {
		var snapshot *status.Snapshot
		s.host.Do(func(_ clock.Millis, n *node.Node) { snapshot = n.GetStatusSnapshot() })
		rise := ledger.SumFloorRise(snapshot.Now, snapshot.Statuses, base, next)
		s.host.Do(func(now clock.Millis, n *node.Node) {
			var isRaised bool
			if isRaised, err = getLedger(n).CheckFloorRise(now, rise); isRaised && !areFloorsCounted(snapshot.Now, snapshot.Statuses, base) {
				err = ledger.ErrUncountedFloors
			}
		})
		return !errors.Is(err, ledger.ErrUncountedFloors)
	})
	if err != nil {
		return huma.Error422UnprocessableEntity("nothing was changed, because the change raises the cost of playing without an edge, and " + err.Error())
	}
	return nil
}

// recountDuration covers the delivery of new settings to an edge, the rest of its pass over the sessions, and one complete pass.
const recountDuration = 5 * clock.Second / 2

// areFloorsCounted reports whether the last round and the statuses of the running edges have the floors of current.
func areFloorsCounted(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus, current *settings.Settings) (isCounted bool) {
	countedAtMs := current.GetMessage().ChangedAtMs + int64(recountDuration)
	for _, nodeStatus := range statuses {
		isRunningEdge := nodeStatus.GetEdge() != nil && now-clock.Millis(nodeStatus.CreatedAtMs) <= nodestatus.MaxAge
		if isRunningEdge && (nodeStatus.SettingsVersion < current.Version || nodeStatus.CreatedAtMs < countedAtMs) {
			return false
		}
		isCounted = isCounted || nodeStatus.GetLedger().GetRoundAtMs() >= countedAtMs
	}
	return isCounted
}
