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

func TestManifestOfAModuleEndsAtItsDeviceWithoutAGate(t *testing.T) {
	f := newFixture(t)
	_, whole := f.joinWith(`{"player": "module", "device": "desktop"}`)
	f.edge.topology.Deployment.DeviceClasses[1].MaxKbps = 600
	_, limited := f.joinWith(`{"player": "module", "device": "desktop"}`)
	expectEqual(t, "manifest_kbps", [2]uint32{whole.ManifestKbps, limited.ManifestKbps}, [2]uint32{1875, 1050})
}
