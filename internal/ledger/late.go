package ledger

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
)

// maxMeterWait is how long the seats of silent sessions wait for a late meter. Without a limit, a meter that never
// reports would use up all seats.
const maxMeterWait = 5 * clock.Minute

// lateMeter compares the readings of a PoP that is not on time with the rounds of their own time.
type lateMeter struct {
	// samples has one element per round since previous.
	samples  []lateSample
	previous *message.MeterReading
	// unexplainedRate is the mean of the last increment, less that of its samples' reportingRate.
	unexplainedRate money.Rate
}

// lateSample is a PoP's part of what the reporting sessions can spend, and of the seats that were swept in one round.
type lateSample struct {
	at                       clock.Millis
	reportingRate, sweptRate money.Rate
}

// update adds sample, and consumes the samples that the newest reading of pop covers.
func (l *lateMeter) update(pop *popMeter, price money.Price, sample lateSample) {
	if l.samples = append(l.samples, sample); l.samples[0].at < sample.at-maxMeterWait {
		*l = lateMeter{samples: l.samples[1:]}
	}
	coveredCount := slices.IndexFunc(l.samples, func(s lateSample) bool { return s.at > pop.getMeteredAt() })
	if coveredCount < 0 {
		coveredCount = len(l.samples)
	}
	if coveredCount == 0 || pop.getMeteredAt()-clock.Millis(l.previous.GetMeteredAtMs()) < ratePeriod {
		return
	}
	latest := pop.readings[len(pop.readings)-1]
	if l.previous != nil && !isReset(l.previous, latest) {
		l.unexplainedRate = computeMeteredRate(price, l.previous, latest)
		for _, covered := range l.samples[:coveredCount] {
			l.unexplainedRate -= covered.reportingRate / money.Rate(coveredCount)
		}
		l.samples = l.samples[coveredCount:]
	}
	l.previous = latest
}

// sumWaitingSeats returns the rate of the seats that were swept after the last reading.
func (l *lateMeter) sumWaitingSeats() (total money.Rate) {
	for _, sample := range l.samples {
		total += sample.sweptRate
	}
	return total
}
