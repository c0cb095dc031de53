package topology

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
)

// bucketRatio is the refill rate of a token bucket divided by the nominal bitrate, above the lowest rung. A run of
// larger segments empties the bucket, and the session then takes a lower rung. The lowest rung has none below it, so its
// bucket refills at the peak. See journal/budget-grants.md for the choice of the value.
const bucketRatio = 1.2

// maxFloorRatio is about one step of a ladder. A ladder is partial if it starts further above that of the most common codec.
const maxFloorRatio = 1.5

// ChannelID indexes Topology.Channels.
type ChannelID uint16

// Channel is one stream. It belongs to a session, never to a cohort or a lease.
type Channel struct {
	Name string
	// Ladder holds the nominal video bitrates. Ceilings are on this scale.
	Ladder Ladder
	// Renditions is parallel to Ladder.
	Renditions []Rendition
	// Declared has the renditions of all codecs. It is empty if the deployment gives only nominal bitrates.
	Declared []config.Rendition
	Encoding config.Encoding
	Player   config.Player
	// ReloadBilledKbps is Encoding.ReloadKbps with the protocol overhead.
	ReloadBilledKbps int64
}

// Rendition is what one rung of a channel costs, and how players see it.
type Rendition struct {
	// BandwidthKbps is the manifest's BANDWIDTH, which players compare with a bitrate limit: the peak, with audio.
	BandwidthKbps uint32
	// BilledKbps is the mean bitrate with audio and protocol overhead. It is for pacing only.
	BilledKbps uint32
	// PeakBilledKbps is the billed bitrate of the largest segment.
	PeakBilledKbps uint32
	// BucketKbps is the refill rate of the token bucket of a session with this ceiling. BucketBilledKbps adds the
	// protocol overhead, and is what such a session is charged.
	BucketKbps       uint32
	BucketBilledKbps uint32
}

func newChannel(configured config.Channel) Channel {
	channel := Channel{Name: configured.Name, Player: configured.Player, Encoding: configured.Encoding, Declared: configured.Renditions}
	channel.ReloadBilledKbps = int64(math.Ceil(float64(channel.Encoding.ReloadKbps) * (1 + channel.Encoding.OverheadRatio)))
	for _, kbps := range configured.LadderKbps {
		channel.addRung(kbps, 0)
	}
	declared := slices.SortedFunc(slices.Values(configured.Renditions), func(a, b config.Rendition) int { return a.Kbps - b.Kbps })
	floorIndex := findFloorIndex(declared)
	bandwidthKbps := 0
	for index, rendition := range declared {
		bandwidthKbps = max(bandwidthKbps, slices.Max(rendition.BandwidthKbps))
		if index >= floorIndex && (index+1 == len(declared) || declared[index+1].Kbps > rendition.Kbps) {
			channel.addRung(rendition.Kbps, bandwidthKbps)
		}
	}
	return channel
}

// findFloorIndex returns the index in declared, which is ascending, of the rendition that the lowest rung pays for. A player
// stays with one codec, so that covers the lowest rendition of each. The exception is a partial ladder, such as HEVC for
// UHD alone, whose players can also decode the most common codec.
func findFloorIndex(declared []config.Rendition) (floorIndex int) {
	if len(declared) == 0 {
		return 0
	}
	common := slices.MinFunc(declared, func(a, b config.Rendition) int { return RankCodec(a.Codec) - RankCodec(b.Codec) })
	for index, rendition := range declared {
		isLowest := !slices.ContainsFunc(declared[:index], func(lower config.Rendition) bool { return lower.Codec == rendition.Codec })
		if isLowest && float64(rendition.Kbps) <= maxFloorRatio*float64(common.Kbps) {
			floorIndex = index
		}
	}
	return floorIndex
}

// RankCodec returns a number that is lower if more devices decode the codec that name contains.
func RankCodec(name string) int {
	name = strings.ToLower(name)
	switch {
	case strings.Contains(name, "avc") || strings.Contains(name, "264"):
		return 0
	case strings.Contains(name, "hev") || strings.Contains(name, "hvc") || strings.Contains(name, "265"):
		return 1
	default:
		return 2
	}
}

// addRung appends the rung of the nominal bitrate kbps. bandwidthKbps is 0 if the manifest's is unknown.
func (c *Channel) addRung(kbps, bandwidthKbps int) {
	billingFactor := 1 + c.Encoding.OverheadRatio
	peakVideoKbps := float64(kbps) * c.Encoding.GetPeakRatio()
	// The part of a declared bandwidth that the video's peak does not explain counts as audio.
	audioKbps := max(float64(c.Encoding.AudioKbps), float64(bandwidthKbps)-peakVideoKbps)
	peakKbps := peakVideoKbps + audioKbps
	bucketKbps := peakKbps
	if len(c.Renditions) > 0 {
		bucketKbps = min(peakKbps, float64(kbps)*bucketRatio+audioKbps)
		bucketKbps = max(bucketKbps, float64(c.Renditions[len(c.Renditions)-1].BucketKbps))
	}
	bucketKbps = math.Ceil(bucketKbps)
	c.Ladder = append(c.Ladder, uint32(kbps))
	c.Renditions = append(c.Renditions, Rendition{
		BandwidthKbps:    cmp.Or(uint32(bandwidthKbps), uint32(math.Ceil(peakKbps))),
		BilledKbps:       uint32(math.Ceil((float64(kbps) + audioKbps) * billingFactor)),
		PeakBilledKbps:   uint32(math.Ceil(peakKbps * billingFactor)),
		BucketKbps:       uint32(bucketKbps),
		BucketBilledKbps: uint32(math.Ceil(bucketKbps * billingFactor)),
	})
}

// ComputeUngatedBucketKbps returns the BucketKbps of rung for a module on a PoP without a gate, whose floor includes the reloads.
func (c *Channel) ComputeUngatedBucketKbps(rung int) uint32 {
	return max(c.Renditions[rung].BucketKbps, c.Renditions[0].BucketKbps+uint32(c.Encoding.ReloadKbps))
}

// ComputeLimit returns the highest BANDWIDTH that rung permits. Where the manifest's figures are only estimated, that is
// halfway to the next rung, because a limit below the lowest variant makes dash.js play the highest.
func (c *Channel) ComputeLimit(rung int) uint32 {
	kbps := c.Renditions[rung].BandwidthKbps
	switch {
	case len(c.Declared) > 0:
		return kbps
	case rung+1 == len(c.Renditions):
		return kbps + kbps/4
	default:
		return (kbps + c.Renditions[rung+1].BandwidthKbps) / 2
	}
}

func (t *Topology) indexChannels() {
	t.LowestKbps = math.MaxUint32
	for _, configured := range t.Deployment.ListChannels() {
		channel := newChannel(configured)
		t.Channels = append(t.Channels, channel)
		t.LowestKbps = min(t.LowestKbps, channel.Ladder[0])
		t.TopKbps = max(t.TopKbps, slices.Max(channel.Ladder))
	}
}

// FindChannel returns the channel with the given name, in any letter case. The empty name selects the first channel.
func (t *Topology) FindChannel(name string) (ChannelID, bool) {
	if name == "" {
		return 0, true
	}
	index := findName(t.Channels, name, func(c Channel) string { return c.Name })
	return ChannelID(max(index, 0)), index >= 0
}

// GetMainChannel returns the first channel. Forecasts for a whole PoP assume its player profile and encoding.
func (t *Topology) GetMainChannel() *Channel { return &t.Channels[0] }
