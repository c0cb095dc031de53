package incident

import (
	"encoding/json"
	"testing"

	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

func TestEffectsTakeNoUnreportedBitrateAsZero(t *testing.T) {
	reported := timeline.Figures{Viewers: 10, BitrateSumKbps: 30_000, DollarsPerHour: 3600}
	unreported := timeline.Figures{Viewers: 10}
	const counts = `"moved_count":0,"refused_count":0,"stalled_seconds":0`
	for _, test := range []struct {
		before   timeline.Figures
		during   [2]timeline.Figures
		expected string
	}{
		{reported, [2]timeline.Figures{reported, unreported}, `{"is_partial":true,` + counts + `,"bitrate_lost_kbps":0,"extra_dollars":0}`},
		{reported, [2]timeline.Figures{unreported, unreported}, `{"is_partial":false,` + counts + `}`},
		{unreported, [2]timeline.Figures{reported, reported}, `{"is_partial":false,` + counts + `}`},
	} {
		area := func(frame *message.TimelineFrame) timeline.Figures { return test.during[frame.StartMs] }
		encoded, err := json.Marshal(sumEffects(test.before, area, timeline.Frames{{StartMs: 0}, {StartMs: 1}}, 2))
		require.NoError(t, err)
		if string(encoded) != test.expected {
			t.Errorf("from %+v to %+v: effects %s, expected %s", test.before, test.during, encoded, test.expected)
		}
	}
}
