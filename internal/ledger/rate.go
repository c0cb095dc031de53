package ledger

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/money"
)

// spendRates are means over the ratePeriod before the checkpoint.
type spendRates struct {
	// metered and charged cover the PoPs whose readings are on time, and estimated is the charges of the others.
	metered, charged, estimated money.Rate
}

func (m *meter) measureRates() (rates spendRates) {
	for id := range m.pops {
		pop := &m.pops[id]
		charged := pop.charges.interpolate(m.checkpoint-ratePeriod, m.checkpoint).RateOver(ratePeriod)
		if count := len(pop.readings); count > 1 && pop.getMeteredAt() >= m.checkpoint-clock.Second {
			first, last := pop.readings[0], pop.readings[count-1]
			kbps := 8 * float64(last.CumulativeBytes-first.CumulativeBytes) / float64(last.MeteredAtMs-first.MeteredAtMs)
			rates.metered += m.terms.Topology.Pops[id].Price.RateAt(1).Scale(kbps)
			rates.charged += charged
		} else {
			rates.estimated += charged
		}
	}
	return rates
}

// measureRate returns the spend rate, from charges where readings are missing.
func (m *meter) measureRate() money.Rate {
	rates := m.measureRates()
	return rates.metered + rates.estimated
}
