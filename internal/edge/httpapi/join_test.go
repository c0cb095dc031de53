package httpapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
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

func TestSessionNamesItsArm(t *testing.T) {
	f := startFixture(t, new(startTime), false, "steering: {mode: canary, canary_share: 0.25}\n")
	current := settings.NewInitial(f.edge.topology.Deployment)
	counts := map[string]int{}
	for id := range uint64(200) {
		response := f.sendAs(pki.Backend, http.MethodPost, fmt.Sprintf("%s?session=%016x", SessionsPath, id), "")
		arm := decodeResponse[SessionResponse](t, response, http.StatusCreated).Arm
		expectEqual(t, "whether the arm is steered", arm == "steered", current.IsSteered(id))
		counts[arm]++
	}
	if counts["steered"] < 30 || counts["unsteered"] < 130 {
		t.Errorf("arms %v, expected about a quarter of 200 steered", counts)
	}
}
