package incident

import (
	"encoding/json"
	"math"
	"testing"

	"kiwara.example/steer/internal/admin/status"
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
		{reported, [2]timeline.Figures{reported, unreported}, `{"is_partial":true,` + counts + `,"extra_dollars":0}`},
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

func TestBitrateIsComparedWithTheWholeBaseline(t *testing.T) {
	meansKbps := []float64{4000, 4000, 4000, 2000, 4000, 4000, 4000, 2000, 3000, 3000}
	area := func(frame *message.TimelineFrame) timeline.Figures {
		return timeline.Figures{Viewers: 10, BitrateSumKbps: 10 * meansKbps[frame.StartMs]}
	}
	var frames timeline.Frames
	for index := range meansKbps {
		frames = append(frames, &message.TimelineFrame{StartMs: int64(index)})
	}
	expected := status.BitrateChange{BeforeKbps: 3500, DuringKbps: 3000, VariationKbps: math.Sqrt(750_000), ViewerCount: 10, BaselineSeconds: 80}
	if change := compareBitrates(area, frames[:8], frames[8:]); *change != expected {
		t.Errorf("change %+v, expected %+v", change, expected)
	}
	if change := compareBitrates(area, frames[3:8], frames[8:]); change != nil {
		t.Errorf("change %+v against 50 s, expected none", change)
	}
}
