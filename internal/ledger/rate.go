package ledger

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
)

// spendRates are means over the ratePeriod before the checkpoint.
type spendRates struct {
	// metered and charged cover the PoPs whose readings are on time, and estimated is the charges of the others.
	metered, charged, estimated money.Rate
}

func (m *meter) measureRates() (rates spendRates) {
	for id := range m.pops {
		if pop := &m.pops[id]; m.isOnTime(pop) {
			rates.metered += computeMeteredRate(m.terms.Topology.Pops[id].Price, pop.readings[0], pop.readings[len(pop.readings)-1])
			rates.charged += m.measureChargedRate(pop)
		} else {
			rates.estimated += m.measureChargedRate(pop)
		}
	}
	return rates
}

func (m *meter) isOnTime(pop *popMeter) bool {
	return len(pop.readings) > 1 && pop.getMeteredAt() >= m.checkpoint-clock.Second
}

func (m *meter) measureChargedRate(pop *popMeter) money.Rate {
	return pop.charges.interpolate(m.checkpoint-ratePeriod, m.checkpoint).RateOver(ratePeriod)
}

// computeMeteredRate returns the mean spend rate between two readings of one counter.
func computeMeteredRate(price money.Price, first, last *message.MeterReading) money.Rate {
	return price.RateAt(1).Scale(8 * float64(last.CumulativeBytes-first.CumulativeBytes) / float64(last.MeteredAtMs-first.MeteredAtMs))
}

// measureRate returns the spend rate, from charges where readings are missing.
func (m *meter) measureRate() money.Rate {
	rates := m.measureRates()
	return rates.metered + rates.estimated
}
