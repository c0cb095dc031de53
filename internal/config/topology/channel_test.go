package topology

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
)

func TestLowestRungPaysForEveryCodec(t *testing.T) {
	configured := config.Channel{}
	for codec, ladderKbps := range map[string][]int{"avc": {500, 1000, 3000}, "hevc": {300, 450, 1000, 2000}} {
		for _, kbps := range ladderKbps {
			audioKbps := map[string]int{"avc": 128, "hevc": 256}[codec]
			configured.Renditions = append(configured.Renditions, config.Rendition{Codec: codec, Kbps: kbps, BandwidthKbps: []int{kbps + audioKbps}})
		}
	}
	channel := newChannel(configured)
	actual := ""
	for rung, rendition := range channel.Renditions {
		actual += fmt.Sprintf("%d:%d ", channel.Ladder[rung], rendition.BandwidthKbps)
		if rendition.BucketKbps < rendition.BandwidthKbps {
			t.Errorf("the bucket of %+v cannot sustain its constant bitrate", rendition)
		}
	}
	if expected := "500:706 1000:1256 2000:2256 3000:3128 "; actual != expected {
		t.Errorf("the rungs and bandwidths are %q, expected %q", actual, expected)
	}
}

func TestLowestRungDoesNotPayForAPartialLadder(t *testing.T) {
	for _, test := range []struct {
		ladderByCodec map[string][]int
		expected      string
	}{
		{map[string][]int{"avc": {400, 1200}, "hevc": {15000}}, "[400 1200 15000]"},
		{map[string][]int{"avc": {400, 1200}, "hevc": {450, 900}, "av1": {800}}, "[450 800 900 1200]"},
		{map[string][]int{"H.264": {1200}, "H.265": {300, 600}}, "[1200]"},
		{map[string][]int{"hevcSDR": {500}, "hevcPQ": {6000}, "av1": {200}}, "[500 6000]"},
	} {
		configured := config.Channel{}
		for codec, ladderKbps := range test.ladderByCodec {
			for _, kbps := range ladderKbps {
				configured.Renditions = append(configured.Renditions, config.Rendition{Codec: codec, Kbps: kbps, BandwidthKbps: []int{kbps}})
			}
		}
		if actual := fmt.Sprint(newChannel(configured).Ladder); actual != test.expected {
			t.Errorf("the ladder of %v is %s, expected %s", test.ladderByCodec, actual, test.expected)
		}
	}
}
