package capacity

import "kiwara.example/steer/internal/clock"

const (
	// cutInterval lets one cut take effect before the next.
	cutInterval = 4 * clock.Second
	// minLimitShare keeps enough load on a distrusted PoP to notice its recovery.
	minLimitShare = 0.02
	// minProbingUtilization is the use of the limit without which an uncongested PoP proves nothing.
	minProbingUtilization = 0.5
	// maxGrowthPerSecond bounds the growth of the limit.
	maxGrowthPerSecond = 0.08
)

// capacityLimit is a congestion window for a PoP whose reported capacity is wrong. Congestion cuts it to what the
// goodput implies. It then grows with the cube of time, as in TCP CUBIC: slowly near the last congestion, and quickly
// once the PoP has evidently recovered.
type capacityLimit struct {
	// kbps is 0 while the PoP's report is trusted.
	kbps  float64
	cutAt clock.Millis
	// probedSeconds is the uncongested time under load since the cut.
	probedSeconds float64
}

func (l *capacityLimit) isActive() bool { return l.kbps > 0 }

// apply returns the capacity to plan with.
func (l *capacityLimit) apply(reportedKbps float64) float64 {
	if l.isActive() {
		return min(l.kbps, reportedKbps)
	}
	return reportedKbps
}

// cut handles a congested PoP whose goodput implies a capacity of impliedKbps.
func (l *capacityLimit) cut(now clock.Millis, impliedKbps, reportedKbps float64) {
	if now-l.cutAt < cutInterval {
		return
	}
	l.cutAt = now
	if impliedKbps < l.apply(reportedKbps) {
		l.kbps = max(impliedKbps, minLimitShare*reportedKbps)
	}
	l.probedSeconds = 0
}

// grow handles elapsedSeconds without congestion. The first 10% take probeSeconds.
func (l *capacityLimit) grow(elapsedSeconds, probeSeconds, loadKbps, reportedKbps float64) {
	if !l.isActive() {
		return
	}
	// A limit too small to attract viewers must still recover, so idle time counts at a quarter.
	if loadKbps < minProbingUtilization*l.kbps {
		elapsedSeconds /= 4
	}
	l.probedSeconds += elapsedSeconds
	progress := l.probedSeconds / probeSeconds
	growthPerSecond := 0.3 * progress * progress / probeSeconds
	if l.kbps *= 1 + min(growthPerSecond, maxGrowthPerSecond)*elapsedSeconds; l.kbps >= reportedKbps {
		l.kbps = 0
	}
}
