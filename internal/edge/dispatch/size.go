package dispatch

import (
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// A segment outside this range of its nominal size belongs to another rung, or is falsely reported.
	minSizeFactor = 0.25
	maxSizeFactor = 2.5
	// recencyShare is the difference in age, in segment durations, at which one segment's samples weigh 1/e of another's.
	recencyShare = 0.17
	// firstSampleWeight is the weight of a size that no other session has reported.
	firstSampleWeight = 0.02
	segmentTableBits  = 12
)

// recentSegment is an entry of a direct-mapped table of recent segments. Reports name no segment, but its exact size
// identifies it, since all viewers of a rendition fetch the same bytes.
type recentSegment struct {
	key         uint32
	firstSeenAt clock.Stamp
}

// sizeSamples are the sums from which a channel's size factor is estimated.
type sizeSamples struct {
	// actualKbps and nominalKbps are weighted by the recency of each sample's segment at weighedAt.
	actualKbps, nominalKbps float32
	weighedAt               clock.Stamp
	// loadKbps is the unweighted nominal bitrate of the samples in the current slot.
	loadKbps float32
}

// computeRecency approximates exp(-age / (recencyShare x the segment duration)).
func (m *channelModel) computeRecency(age clock.Millis) float32 {
	power := max(1-float32(age)/(32*recencyShare*m.segmentMs), 0.5)
	for range 5 {
		power *= power
	}
	return power
}

// recordSize adds the last segment of report to the size factor of its channel. The newest segment dominates from its
// first few samples, so ceilings can fall before the next one is requested.
func (d *Dispatcher) recordSize(now clock.Millis, report *player.Report, weight float32) {
	m := &d.channels[report.Channel]
	actualKbps := 8 * float32(report.SegmentBytes) / m.segmentMs
	nominalKbps := float32(min(report.BitrateKbps, m.ladder[len(m.ladder)-1]))
	if weight == 0 || actualKbps <= minSizeFactor*nominalKbps || actualKbps > maxSizeFactor*nominalKbps {
		return
	}
	if m.sizes.loadKbps == 0 {
		d.sampledChannels = append(d.sampledChannels, m)
	}
	m.sizes.loadKbps += weight * nominalKbps
	key := (report.SegmentBytes ^ uint32(report.Channel)<<20) * 0x9E3779B1
	entry := &d.recentSegments[key>>(32-segmentTableBits)]
	if entry.key != key {
		*entry = recentSegment{key, clock.NewStamp(now)}
		weight *= firstSampleWeight
	}
	retention := m.computeRecency(m.sizes.weighedAt.GetAge(now))
	weight *= m.computeRecency(entry.firstSeenAt.GetAge(now))
	m.sizes.actualKbps = retention*m.sizes.actualKbps + weight*actualKbps
	m.sizes.nominalKbps = retention*m.sizes.nominalKbps + weight*nominalKbps
	m.sizes.weighedAt = clock.NewStamp(now)
}

// updateSizeFactors completes the slot of each sampled channel.
func (d *Dispatcher) updateSizeFactors(now clock.Millis) {
	var actualKbps, nominalKbps float32
	for _, m := range d.sampledChannels {
		m.sizeFactor = m.sizes.actualKbps / m.sizes.nominalKbps
		actualKbps += m.sizeFactor * m.sizes.loadKbps
		nominalKbps += m.sizes.loadKbps
		m.sizes.loadKbps = 0
	}
	if nominalKbps > 0 {
		d.sizeFactor = actualKbps / nominalKbps
		d.sizeSampledAt = now
	} else if now-d.sizeSampledAt > telemetry.MaxWindow {
		d.sizeFactor = 1
	}
	d.sampledChannels = d.sampledChannels[:0]
}

// expireSizeFactor returns a channel without recent samples to the nominal size.
func (m *channelModel) expireSizeFactor(now clock.Millis) {
	if m.sizes.weighedAt.GetAge(now) > telemetry.MaxWindow {
		m.sizeFactor = 1
	}
}
