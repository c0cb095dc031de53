package ledger

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// The planners answer large segments with lower rungs, so the reported use correlates with a punctual meter at other lags than 0.
func TestSegmentSizesAreNoEvidenceOfAHiddenLag(t *testing.T) {
	const meanRate = money.Rate(1e9)
	getUsedRate := func(at clock.Millis) money.Rate { return meanRate.Scale(1 + 0.2*math.Sin(at.Seconds()/10)) }
	for peakFactor, expectedLag := range map[float64]clock.Millis{1: 30 * clock.Second, 1.6: 0} {
		var detector lagDetector
		var lag clock.Millis
		for at := clock.Millis(0); at < 5*clock.Minute; at += clock.Second {
			lag = detector.update(lag, at, getUsedRate(at-30*clock.Second), peakFactor, getUsedRate)
		}
		if lag != expectedLag {
			t.Errorf("with peakFactor %v, lag is %d ms, expected %d", peakFactor, lag, expectedLag)
		}
	}
}
