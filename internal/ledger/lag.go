package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// The candidates for a meter's hidden lag are 0, lagStep, ..., (lagCount-1) * lagStep.
	lagStep  = 5 * clock.Second
	lagCount = 25
	// lagErrorDecay is applied at each comparison, so that the errors cover twice the longest lag.
	lagErrorDecay = 1 - 1.0/240
	// A candidate replaces the current lag if that has an error of at least minLagError, and the candidate's error is under
	// lagErrorRatio of it. minLagError equals five rounds in which the meter shows none of the reported use.
	lagErrorRatio = 0.25
	minLagError   = 5
	// minCatchUpShare is the part of the reported use up to its stated time that a reading must show to end a lag.
	minCatchUpShare = 0.8
)

// lagDetector finds a meter whose readings are older than their times say, by fitting them to the reported use. The
// ledger would otherwise spend the money of that lag twice, and answer each change of the spend too late.
type lagDetector struct {
	// errors is the sum of the squared relative differences, for each lag.
	errors [lagCount]float64
}

// update adds the metered rate of a period whose stated end is until, and returns the lag that replaces lag. getUsedRate
// returns the reported use of such a period that ends at an earlier time.
func (d *lagDetector) update(lag, until clock.Millis, meteredRate money.Rate, peakFactor float64, getUsedRate func(clock.Millis) money.Rate) clock.Millis {
	var usedRates [lagCount]money.Rate
	for index := range usedRates {
		usedRates[index] = getUsedRate(until - clock.Millis(index)*lagStep)
	}
	scale := max(meteredRate, slices.Max(usedRates[:]))
	best := 0
	for index, usedRate := range usedRates {
		// The reported use assumes segments of the mean size, so a difference that their sizes explain is no evidence.
		explainedRate := min(max(meteredRate, usedRate.Scale(1/peakFactor)), usedRate.Scale(peakFactor))
		difference := numeric.DivideOrZero(meteredRate-explainedRate, scale)
		d.errors[index] = lagErrorDecay*d.errors[index] + difference*difference
		if d.errors[index] < d.errors[best] {
			best = index
		}
	}
	if present := d.errors[lag/lagStep]; present >= minLagError && d.errors[best] < lagErrorRatio*present {
		return clock.Millis(best) * lagStep
	}
	return lag
}

// hasCaughtUp reports whether the first queued reading of id, which continues previous, also shows the bytes of its hidden lag.
func (m *meter) hasCaughtUp(id topology.PopID, previous *message.MeterReading) bool {
	pop := &m.pops[id]
	next := pop.queue[0]
	until := clock.Millis(next.MeteredAtMs)
	price, _ := m.terms.findPriceAt(id, until)
	cost := money.Fractional(price.CostOf(next.CumulativeBytes - previous.CumulativeBytes))
	// The lag is known only to within a step.
	used := pop.charges.sumFields(pop.getMeteredAt(), until+pop.lag-lagStep).used
	return used > 0 && cost >= minCatchUpShare*used && cost > pop.charges.sumOverlapping(pop.getMeteredAt()-m.getLookback(), until+lagStep)
}

// setLag dates the PoP's readings lag before their stated times, from now on and for those that it holds.
func (p *popMeter) setLag(lag clock.Millis) {
	if lag == p.lag {
		return
	}
	for _, readings := range [][]*message.MeterReading{p.readings, p.queue} {
		for index, reading := range readings {
			readings[index] = backdateReading(reading, lag-p.lag)
		}
	}
	for _, instant := range []*clock.Millis{&p.stall.since, &p.stall.stuckFrom} {
		if *instant != 0 {
			*instant -= lag - p.lag
		}
	}
	// The next reading shows whether traffic is expected at the new time.
	p.stall.trafficExpectedAt = 0
	p.lag = lag
}

func backdateReading(reading *message.MeterReading, lag clock.Millis) *message.MeterReading {
	if lag == 0 {
		return reading
	}
	backdated := proto.CloneOf(reading)
	backdated.MeteredAtMs -= int64(lag)
	return backdated
}
