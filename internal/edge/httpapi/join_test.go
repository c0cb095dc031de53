package httpapi

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/runtime/clock"
)

func TestSessionNamesTheExpiryOfItsMediaURLs(t *testing.T) {
	f := newFixture(t)
	f.edge.topology.Deployment.Budget.MediaURLLifetime = 20 * time.Minute
	_, session := f.joinWith(`{}`)
	expectEqual(t, "media_expires_at_ms", session.MediaExpiresAtMs, *f.now+20*clock.Minute)
}
