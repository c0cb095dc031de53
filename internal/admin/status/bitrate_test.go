package status

import (
	"encoding/json"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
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
