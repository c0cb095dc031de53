package dispatch

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// reachMemory outlasts an incident, since a manifest does.
	reachMemory = 15 * clock.Minute
	// priorReachMs outweighs the first few sessions.
	priorReachMs = 60_000.0
)

// channelModel is what the dispatcher knows of one channel. Times are in ms and sizes in bits, so size / time is kbit/s.
type channelModel struct {
	ladder               topology.Ladder
	segmentMs, timeoutMs float32
	// requestBufferMs is the buffer at which a player that keeps up sends a request.
	requestBufferMs float32
	audioKbps       float32
	// sizeFactor is the size of the newest segments divided by their nominal size.
	sizeFactor float32
	sizes      sizeSamples
	// reachMs has, for each rung, the recent viewer time of the sessions whose devices and lines reach it and no higher one.
	reachMs []float64
}

func (m *channelModel) configure(channel *topology.Channel) {
	profile := &channel.Player
	*m = channelModel{
		ladder:          channel.Ladder,
		segmentMs:       float32(profile.SegmentDuration.Milliseconds()),
		timeoutMs:       float32(profile.RequestTimeout.Milliseconds()),
		requestBufferMs: float32(max(profile.MaxBuffer-profile.SegmentDuration, profile.SegmentDuration/2).Milliseconds()),
		audioKbps:       float32(channel.Encoding.AudioKbps),
		sizeFactor:      cmp.Or(m.sizeFactor, 1),
		reachMs:         make([]float64, len(channel.Ladder)),
	}
}

// findTopKbps returns the top of the manifests under which the sessions play meanKbps.
func (m *channelModel) findTopKbps(meanKbps float32) uint32 {
	// Without measurements, all sessions are assumed to reach the highest rung.
	totalMs := priorReachMs
	for _, viewerMs := range m.reachMs {
		totalMs += viewerMs
	}
	limitedMs, restKbps := totalMs, float64(meanKbps)-float64(m.ladder[0])
	for rung, viewerMs := range m.reachMs[:len(m.ladder)-1] {
		limitedMs -= viewerMs
		stepKbps := float64(m.ladder[rung+1]-m.ladder[rung]) * limitedMs / totalMs
		if restKbps < stepKbps {
			return m.ladder[rung] + uint32(max(0, restKbps)*totalMs/limitedMs)
		}
		restKbps -= stepKbps
	}
	return m.ladder[len(m.ladder)-1]
}

// predictMeanKbps is the inverse of findTopKbps.
func (m *channelModel) predictMeanKbps(topKbps uint32) float32 {
	totalMs, sum := priorReachMs, priorReachMs*float64(topKbps)
	for rung, viewerMs := range m.reachMs {
		totalMs += viewerMs
		sum += viewerMs * float64(min(m.ladder[rung], topKbps))
	}
	return float32(sum / totalMs)
}

// decayReach follows the passing of elapsed.
func (m *channelModel) decayReach(elapsed clock.Millis) {
	retention := math.Exp(-float64(elapsed) / float64(reachMemory))
	for rung := range m.reachMs {
		m.reachMs[rung] *= retention
	}
}

// predictBits returns the size of the next segment at nominalKbps.
func (m *channelModel) predictBits(nominalKbps float32) float32 {
	return (nominalKbps*m.sizeFactor + m.audioKbps) * m.segmentMs
}

// findRung returns the highest rung whose next segment has at most the given size.
func (m *channelModel) findRung(bits float32) int {
	return m.ladder.FindRung(convertToKbps((bits/m.segmentMs - m.audioKbps) / m.sizeFactor))
}

// convertToKbps clamps kbps, which may be negative or infinite, to the range of a bitrate.
func convertToKbps(kbps float32) uint32 {
	if !(kbps > 0) {
		return 0
	}
	if kbps > unlimitedKbps {
		return unlimitedKbps
	}
	return uint32(kbps)
}
