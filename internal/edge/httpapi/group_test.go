package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestReportsHaveAGroupOnlyIfTheTokenNamesOne(t *testing.T) {
	buildSettings := func(t *testing.T, steering string, hasSharedPlaylists bool) *settings.Settings {
		deployment := loadSettings(t, "steering: "+steering).Topology.Deployment
		deployment.Providers[0].SharedPlaylists = hasSharedPlaylists
		return settings.NewInitial(deployment)
	}
	for name, test := range map[string]struct {
		player, steering, laterMode       string
		hasSharedPlaylists, expectedGroup bool
	}{
		"joined in active mode":          {"standard", "{mode: active}", "shadow", true, true},
		"joined in shadow mode":          {"standard", "{mode: shadow}", "active", true, false},
		"joined outside the canary":      {"standard", "{mode: canary, canary_share: 1e-9}", "active", true, false},
		"joined before shared playlists": {"standard", "{mode: active}", "active", false, false},
		"module, which may be cast":      {"module", "{mode: active}", "active", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, current := newFixture(t), buildSettings(t, test.steering, test.hasSharedPlaylists)
			f.server.options.GetSettings = func() *settings.Settings { return current }
			token := decodeResponse[SessionResponse](t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, `{"player": "`+test.player+`"}`), http.StatusCreated).Token
			expectEqual(t, "group in the token", strings.Contains(token, ".g0-"), test.expectedGroup)
			expectEqual(t, "LacksGroup of the join", f.getLastReport().LacksGroup, !test.expectedGroup)

			current = buildSettings(t, "{mode: "+test.laterMode+"}", true)
			v := &viewer{fixture: f, token: token, reloadURI: SteerPath + "?token=" + token}
			for _, source := range []string{"token", "RELOAD-URI"} {
				f.edge.reports = nil
				v.poll("")
				expectEqual(t, "LacksGroup of a poll with the "+source, f.getLastReport().LacksGroup, !test.expectedGroup)
			}
		})
	}
}
