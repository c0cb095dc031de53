package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
)

func TestTopOfManifestsGivesTheAudienceItsMeanBitrate(t *testing.T) {
	const sessionMs = 1e12
	ladder := topology.Ladder{500, 1000, 2000, 4000}
	for name, c := range map[string]struct {
		reachMs      []float64
		meanKbps     float32
		expectedKbps uint32
	}{
		"no measurements":           {[]float64{0, 0, 0, 0}, 1500, 1500},
		"all reach the top":         {[]float64{0, 0, 0, sessionMs}, 3000, 3000},
		"half reach only 1000":      {[]float64{0, sessionMs, 0, sessionMs}, 2000, 3000},
		"more than all can play":    {[]float64{0, sessionMs, 0, sessionMs}, 2600, 4000},
		"less than the lowest rung": {[]float64{0, sessionMs, 0, sessionMs}, -100, 500},
	} {
		channel := channelModel{ladder: ladder, reachMs: c.reachMs}
		if kbps := channel.findTopKbps(c.meanKbps); kbps+1 < c.expectedKbps || kbps > c.expectedKbps {
			t.Errorf("%s: the top is %d kbit/s, expected %d", name, kbps, c.expectedKbps)
		}
	}
}
