package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
)

var testChannels = []config.Channel{
	{Name: "low-latency", LadderKbps: []int{200, 900, 2500}, Player: config.Player{SegmentDuration: time.Second, MaxBuffer: 3 * time.Second}},
	{Name: "two-codecs", Encoding: config.Encoding{AudioKbps: 256}, Renditions: []config.Rendition{
		{Codec: "avc", Kbps: 500, BandwidthKbps: []int{900}}, {Codec: "avc", Kbps: 4400, BandwidthKbps: []int{6000}},
		{Codec: "hevc", Kbps: 300, BandwidthKbps: []int{700}}, {Codec: "hevc", Kbps: 2800, BandwidthKbps: []int{4000}},
	}},
	{Name: "long-segments", LadderKbps: []int{300, 1500, 4000}, Player: config.Player{SegmentDuration: 6 * time.Second, MaxBuffer: 18 * time.Second}},
}

// runChannelFaults adds the channel with the deepest token buckets while running.
func (w *world) runChannelFaults(seed uint64) {
	w.checkBoundsAtEachStep()
	w.runUntil(10)
	w.changeSettings(func(d *config.Deployment) { d.Channels = testChannels })
	w.addViewers(len(w.viewers)/2 + 28)
	w.runRandomFaults(seed, 100)
}

func TestChannelsShareTheCapUnderRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newRandomWorld(t, seed, allKinds, testChannels[:2]...).runChannelFaults(seed)
		})
	}
}

// In this seed, hundreds of joiners take the first seats after a long outage.
func TestBoundIncludesTheTokensOfNewSeats(t *testing.T) {
	t.Parallel()
	const seed = 541
	w := newRandomWorld(t, seed, allKinds, testChannels[:2]...)
	w.runChannelFaults(seed)
}
