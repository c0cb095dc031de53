package ledger

import (
	"math"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// offsetLength averages out the sizes of the segments. fastOffsetLength follows a failover.
	offsetLength     = 90 * clock.Second
	fastOffsetLength = 5 * clock.Second
	// burstShare is the part of a PoP's spend by which the buffers of its players can move the fast offset.
	burstShare = 0.15
	// disagreementLength is how long a meter may show under half of the reported use before that is a finding.
	disagreementLength = 2 * clock.Minute
)

// popUsage measures the spend on one PoP that no report shows: that of passive players, and all overhead. A model of their arrivals
// and departures leads the meter, however late that is, and an offset corrects the model as of the meter's time.
type popUsage struct {
	soldRate money.Rate
	usedKbps int64
	// modeledRate is the unseen arrivals less their expected departures. offsetRate and fastOffsetRate are means of what the meter has
	// shown beyond that and the reported use.
	modeledRate, offsetRate, fastOffsetRate float64
	// shiftedRate is the part of the unseen spend that other PoPs' meters have taken over since this one stopped.
	shiftedRate float64
	// disagreedAt is the time since which the meter has shown far less than the reports, or 0.
	disagreedAt clock.Millis
}

// getUnseenRate is negative where the reports overstate the use.
func (u *popUsage) getUnseenRate() money.Rate {
	return money.Rate(u.modeledRate + u.offsetRate - u.shiftedRate)
}

// recordSales extends each PoP's charges from from to the checkpoint. reported is the sum of all shards, and arrivals the sessions that
// have joined since from. survival is the part of the others that has not left.
func (m *meter) recordSales(from clock.Millis, reported *message.Audience, arrivals *message.ArrivalSums, survival float64) {
	// The reports describe the last seconds only. The previous ones stand in for any earlier time.
	gapUntil := max(from, m.checkpoint-maxRoundGap)
	m.addCharges(from, gapUntil)
	for id := range m.pops {
		u := &m.pops[id].usage
		u.soldRate, u.usedKbps = 0, 0
		u.modeledRate, u.offsetRate, u.fastOffsetRate, u.shiftedRate = survival*u.modeledRate, survival*u.offsetRate, survival*u.fastOffsetRate, survival*u.shiftedRate
	}
	for _, use := range reported.Pops {
		if int(use.Pop) < len(m.pops) {
			m.pops[use.Pop].usage.soldRate, m.pops[use.Pop].usage.usedKbps = money.Rate(use.SoldRate), use.UsedKbps
		}
	}
	for index, pop := range arrivals.UnseenPops {
		if int(pop) < len(m.pops) {
			u := &m.pops[pop].usage
			u.modeledRate = max(0, u.modeledRate+float64(arrivals.UnseenRates[index]))
		}
	}
	m.addCharges(gapUntil, m.checkpoint)
}

func (m *meter) addCharges(from, until clock.Millis) {
	for id := range m.pops {
		pop := &m.pops[id]
		usedRate, chargedRate := m.getUsedRate(topology.PopID(id)), m.getChargedRate(topology.PopID(id))
		// A remainder below every rendition is no session.
		if until > from && chargedRate >= m.model.Topology.Pops[id].Price.RateAt(m.lowestKbps)/2 {
			pop.charges = pop.charges.add(estimate{
				from: from, until: until, cost: chargedRate.FractionalCostOver(until - from), used: usedRate.FractionalCostOver(until - from),
				modeled: money.Rate(pop.usage.modeledRate).FractionalCostOver(until - from),
			})
		}
	}
}

func (m *meter) getUsedRate(id topology.PopID) money.Rate {
	return m.model.Topology.Pops[id].Price.RateAt(m.pops[id].usage.usedKbps)
}

func (m *meter) getChargedRate(id topology.PopID) money.Rate {
	u := &m.pops[id].usage
	return max(u.soldRate, m.getUsedRate(id)) + max(0, u.getUnseenRate())
}

func (m *meter) sumChargedRates() (total money.Rate) {
	for id := range m.pops {
		total += m.getChargedRate(topology.PopID(id))
	}
	return total
}

// measureOffset follows an increment of id that has cost in [from, until).
func (m *meter) measureOffset(id topology.PopID, from, until clock.Millis, cost money.Micros) {
	pop := &m.pops[id]
	u := &pop.usage
	coveredUntil := min(until, m.checkpoint)
	if coveredUntil <= from || from < m.knownFrom {
		return
	}
	charged := pop.charges.sumFields(from, coveredUntil)
	usedRate, modeledRate := float64(charged.used.RateOver(coveredUntil-from)), float64(charged.modeled.RateOver(coveredUntil-from))
	meteredRate := float64(cost.RateOver(until - from))
	offsetRate := meteredRate - usedRate - modeledRate
	u.offsetRate, u.fastOffsetRate, u.shiftedRate = u.offsetRate-u.shiftedRate, u.fastOffsetRate-u.shiftedRate, 0
	u.fastOffsetRate += (offsetRate - u.fastOffsetRate) * (1 - math.Exp(-float64(until-from)/float64(fastOffsetLength)))
	m.recordAgreement(id, until, usedRate+modeledRate+u.fastOffsetRate >= usedRate/2)

	next := u.offsetRate + (offsetRate-u.offsetRate)*(1-math.Exp(-float64(until-from)/float64(offsetLength)))
	// A change that the sizes and the timing of the segments cannot explain counts at once.
	expectedRate := max(0, usedRate+modeledRate+min(next, u.fastOffsetRate))
	topRate := float64(m.model.Topology.Pops[id].Price.RateAt(int64(m.model.Topology.TopKbps)))
	noiseRate := (m.model.PeakFactor-1+burstShare)*expectedRate + math.Sqrt(topRate*expectedRate)/2
	next = min(max(next, u.fastOffsetRate-noiseRate), u.fastOffsetRate+noiseRate)
	if until > m.incompleteFrom && from < m.incompleteUntil+3*fastOffsetLength {
		// Credit pays for the sessions that are missing from the reports.
		next = min(next, u.offsetRate)
	}
	m.offsetRise += next - u.offsetRate
	u.offsetRate = next
}

func (m *meter) recordAgreement(id topology.PopID, instant clock.Millis, isAgreeing bool) {
	switch u := &m.pops[id].usage; {
	case isAgreeing:
		u.disagreedAt = 0
	case u.disagreedAt == 0:
		u.disagreedAt = instant
	case instant-u.disagreedAt > disagreementLength:
		m.pops[id].implausibleAt = m.checkpoint
	}
}

// recordIncomplete notes that the reports of [from, checkpoint) may lack sessions that play.
func (m *meter) recordIncomplete(from clock.Millis) {
	if from > m.incompleteUntil+offsetLength {
		m.incompleteFrom = from - 2*ratePeriod
	}
	m.incompleteUntil = m.checkpoint
}

// shiftUnseen follows the readings of a round. Passive players fail over unseen, so the rise of the other PoPs' offsets first counts
// as those of the PoPs whose meters have stopped.
func (m *meter) shiftUnseen() {
	var stoppedRate float64
	var stopped []*popUsage
	for id := range m.pops {
		if pop := &m.pops[id]; pop.hasStopped(m.checkpoint) && pop.usage.modeledRate+pop.usage.offsetRate > 0 {
			stopped = append(stopped, &pop.usage)
			stoppedRate += pop.usage.modeledRate + pop.usage.offsetRate
		}
	}
	for _, u := range stopped {
		unseenRate := u.modeledRate + u.offsetRate
		u.shiftedRate = min(max(u.shiftedRate+m.offsetRise*numeric.DivideOrZero(unseenRate, stoppedRate), 0), unseenRate)
	}
	m.offsetRise = 0
}

// usage is the sum over all PoPs.
type usage struct {
	// spendRate is the current spend rate at the mean size of the segments. unseenRate is its part that no report shows.
	spendRate, unseenRate money.Rate
	// unexplainedRate is the recent spend that neither the reports nor unseenRate explain.
	unexplainedRate money.Rate
	// meterLag is the age of the oldest last reading of a PoP with a part of the audience.
	meterLag clock.Millis
}

func (m *meter) sumUsage() (total usage) {
	var usedRate, offsetRate, currentRate, soldRate, modeledRate money.Rate
	for id := range m.pops {
		soldRate += m.pops[id].usage.soldRate
	}
	for id := range m.pops {
		pop := &m.pops[id]
		u := &pop.usage
		popUsedRate := pop.charges.sumFields(m.checkpoint-ratePeriod, m.checkpoint).used.RateOver(ratePeriod)
		unseenRate := max(u.getUnseenRate(), -popUsedRate)
		usedRate += popUsedRate
		modeledRate += money.Rate(u.modeledRate)
		offsetRate += unseenRate
		unexplainedRate := money.Rate(u.fastOffsetRate - max(u.offsetRate, -u.modeledRate))
		if m.checkpoint > m.incompleteUntil+2*offsetLength {
			// Large segments are the likelier cause while no sessions are missing.
			unexplainedRate -= (popUsedRate + unseenRate).Scale(m.model.PeakFactor - 1)
		}
		total.unexplainedRate += max(0, unexplainedRate)
		if u.soldRate > soldRate/money.Rate(4*len(m.pops)) {
			total.meterLag = max(total.meterLag, m.checkpoint-pop.getMeteredAt())
		}
		if meteredRate, from, until := pop.measureRate(m.model.Topology.Pops[id].Price); until > from && from >= m.knownFrom && pop.getMeteredAt() >= m.checkpoint-ratePeriod {
			unseenRate = meteredRate - pop.charges.sumFields(from, min(until, m.checkpoint)).used.RateOver(max(1, min(until, m.checkpoint)-from))
		}
		currentRate += unseenRate
	}
	// Large segments cost more than the reported use. Credit has paid for that, so it counts only as far as unseen arrivals explain it.
	total.unseenRate = max(0, min(offsetRate, modeledRate.Scale(m.model.PeakFactor+burstShare)), offsetRate-max(0, soldRate-usedRate))
	// A difference that no segment size can cause counts at once.
	noiseRate := (usedRate + max(0, offsetRate)).Scale(m.model.PeakFactor - 1)
	total.spendRate = max(0, usedRate+min(max(offsetRate, currentRate-noiseRate), currentRate+noiseRate))
	return total
}

// listUnmeteredPops returns LedgerStatus.UnmeteredPops.
func (m *meter) listUnmeteredPops() (pops []uint32) {
	for id := range m.pops {
		pop := &m.pops[id]
		if pop.usage.getUnseenRate() >= m.model.Topology.Pops[id].Price.RateAt(m.lowestKbps) && (pop.getReadAt() == 0 || pop.hasStopped(m.checkpoint)) {
			pops = append(pops, uint32(id))
		}
	}
	return pops
}
