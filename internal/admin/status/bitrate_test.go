package status

import (
	"encoding/json"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

func TestViewerWithoutAReportedBitrateDoesNotCountAsZero(t *testing.T) {
	layout := &topology.Topology{Pops: []topology.Pop{{Price: 8_000_000}}}
	countAudience := func(bitratesKbps ...uint16) Audience {
		var counts message.Headcount
		for _, kbps := range bitratesKbps {
			(&nodestatus.Session{BitrateKbps: kbps}).AddTo(&counts, layout, 1)
		}
		return NewAudience(&counts)
	}
	expected := countAudience(3000, 3000)
	expected.BitrateViewerCount = 1
	if mixed := countAudience(3000, 0); mixed != expected {
		t.Errorf("with one unknown bitrate the audience is %+v, expected %+v", mixed, expected)
	}
	encoded, err := json.Marshal(countAudience(0, 0))
	require.NoError(t, err)
	if text := string(encoded); strings.Contains(text, "mean_bitrate_kbps") || strings.Contains(text, "dollars_per_hour") {
		t.Errorf("without any bitrate the audience is %s, expected no bitrate and no cost", text)
	}
}

func TestEffectOfAChangeCountsViewersWithoutAReportedBitrate(t *testing.T) {
	current := newSnapshot(t).Settings
	estimateEffect := func(bitratesKbps ...uint16) Effect {
		sample := SessionSample{Settings: current, Weight: 2}
		for _, kbps := range bitratesKbps {
			sample.Sessions = append(sample.Sessions, nodestatus.Session{BitrateKbps: kbps, IsSteered: true})
		}
		return sample.EstimateEffect(current, 0.5)
	}
	if mixed, expected := estimateEffect(2000, 0, 0), estimateEffect(2000, 2000, 2000); mixed != expected || mixed.LimitedCount != 6 {
		t.Errorf("with unknown bitrates the effect is %+v, expected %+v and 6 limited viewers", mixed, expected)
	}
	if effect := estimateEffect(0, 0); effect != (Effect{UnknownBitrateCount: 4}) {
		t.Errorf("without any bitrate the effect is %+v, expected 4 unknown bitrates", effect)
	}
}

func TestEffectOfAChangeLeavesOutViewersThatNothingForces(t *testing.T) {
	for name, test := range map[string]struct {
		session        nodestatus.Session
		editDeployment func(*config.Deployment)
		isForced       bool
	}{
		"module":           {isForced: true},
		"standard":         {session: nodestatus.Session{LacksModule: true}},
		"standard at gate": {nodestatus.Session{LacksModule: true}, func(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun }, true},
		"in a group":       {nodestatus.Session{LacksModule: true}, func(d *config.Deployment) { d.Providers[0].SharedPlaylists = true }, true},
		"without a group":  {nodestatus.Session{LacksModule: true, LacksGroup: true}, func(d *config.Deployment) { d.Providers[0].SharedPlaylists = true }, false},
	} {
		deployment := roletest.NewDeployment()
		if test.editDeployment != nil {
			test.editDeployment(deployment)
		}
		test.session.BitrateKbps, test.session.IsSteered = 2000, true
		sample := SessionSample{Settings: settings.NewInitial(deployment), Sessions: []nodestatus.Session{test.session}, Weight: 2}
		effect := sample.EstimateEffect(sample.Settings, 0.5)
		if test.isForced && (effect.LimitedCount != 2 || effect.UnforcedCount != 0) || !test.isForced && effect != (Effect{UnforcedCount: 2}) {
			t.Errorf("%s: the effect is %+v, expected 2 viewers with isForced %v", name, effect, test.isForced)
		}
	}
}

func TestDrainMovesNoPassivePlayer(t *testing.T) {
	deployment := roletest.NewDeployment()
	sample := SessionSample{Settings: settings.NewInitial(deployment), Weight: 1, Sessions: []nodestatus.Session{
		{BitrateKbps: 2000, IsSteered: true, LacksModule: true}, {BitrateKbps: 2000, IsSteered: true, LacksModule: true, IsPassive: true},
	}}
	drained := roletest.NewDeployment()
	drained.Pops[roletest.AlphaPop].Retired = true
	if effect := sample.EstimateEffect(settings.NewInitial(drained), 0); effect.MovedCount != 1 || effect.UnforcedCount != 1 {
		t.Errorf("the effect is %+v, expected 1 moved and 1 unforced viewer", effect)
	}
}
