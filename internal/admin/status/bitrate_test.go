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
	if mixed, expected := countAudience(3000, 0), countAudience(3000, 3000); mixed != expected {
		t.Errorf("with one unknown bitrate the audience is %+v, expected %+v", mixed, expected)
	}
	encoded, err := json.Marshal(countAudience(0, 0))
	require.NoError(t, err)
	if text := string(encoded); strings.Contains(text, "mean_bitrate_kbps") || strings.Contains(text, "dollars_per_hour") {
		t.Errorf("without any bitrate the audience is %s, expected no bitrate and no cost", text)
	}
}
