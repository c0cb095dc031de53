package admin

import (
	"context"
	"errors"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// checkRaisedFloors returns an error if next raises the floors of the present players beyond what the cap pays for. The rise of a
// price alone is never refused, because the operator does not choose it.
func (s *server) checkRaisedFloors(ctx context.Context, next *settings.Settings) (err error) {
	_ = waitForCommit(ctx, func() bool {
		s.host.Do(func(now clock.Millis, n *node.Node) { err = getLedger(n).CheckAudienceRise(now, next) })
		return !errors.Is(err, ledger.ErrUncountedAudience)
	})
	if err != nil {
		return huma.Error422UnprocessableEntity("nothing was changed, because the change raises what the audience costs in a budget window, and " + err.Error())
	}
	return nil
}
