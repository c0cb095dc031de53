package escrow

import (
	"cmp"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/sliceutil"
	"kiwara.example/steer/internal/topology"
)

// backlogUnit is the resolution of buffer deficits. It keeps rate x deficit, summed over an edge, within an int64.
const backlogUnit clock.Millis = 32

// totals are the sums over a Wallet's holdings.
type totals struct {
	// peakRate is the highest rate since the bucket was last refilled.
	rate, peakRate money.Rate
	// orphanRate is the part of rate that pays for the seats of silent sessions, until the ledger releases them. Their
	// players may still play, and reach no edge that has a seat for them. sweptRate is all that was ever added to it.
	orphanRate, sweptRate money.Rate
	// unsteeredRate is the part of rate that no directive can lower.
	unsteeredRate money.Rate
	seatPrice     money.Price
	sessionCount  int64
	// weightedFullAt is the sum of rate x fullAt in units of backlogUnit. It overflows by design: computeBacklog
	// subtracts it from a product that overflows equally.
	weightedFullAt int64
	pops           []popCharge
}

// popCharge bounds the spend of this edge's sessions on one PoP. The ledger uses it while the PoP's meter is missing.
type popCharge struct {
	rate      money.Rate
	accruedAt clock.Millis
	charged   money.Fractional
}

func (c *popCharge) accrue(now clock.Millis) {
	c.charged += c.rate.FractionalCostOver(now - c.accruedAt)
	c.accruedAt = now
}

func (t *totals) resize(popCount int) {
	t.pops = sliceutil.Extend(t.pops, popCount)
}

// setCharge makes h cost rate on pop, with a seat at seatPrice.
func (t *totals) setCharge(now clock.Millis, h *Holding, pop topology.PopID, rate money.Rate, seatPrice money.Price) {
	t.seatPrice += seatPrice - money.Price(h.seatPrice)
	h.seatPrice = uint32(seatPrice)
	if rate == h.rate && pop == h.pop {
		return
	}
	if h.rate == 0 {
		t.sessionCount++
	} else {
		t.pops[h.pop].accrue(now)
		t.pops[h.pop].rate -= h.rate
	}
	if rate == 0 {
		t.sessionCount--
	} else {
		t.pops[pop].accrue(now)
		t.pops[pop].rate += rate
	}
	t.rate += rate - h.rate
	t.peakRate = max(t.peakRate, t.rate)
	t.weightedFullAt += int64(rate-h.rate) * int64(h.fullAt.expand(now)/backlogUnit)
	h.rate, h.pop = rate, pop
}

// addOrphan follows the release of a holding that cost at least seatRate.
func (t *totals) addOrphan(seatRate money.Rate) {
	t.sweptRate += seatRate
	t.setOrphanRate(t.orphanRate + seatRate)
}

func (t *totals) setOrphanRate(rate money.Rate) {
	t.rate, t.orphanRate = t.rate-t.orphanRate+rate, rate
	t.peakRate = max(t.peakRate, t.rate)
}

// clearUnsteered precedes each change of the charge of h.
func (t *totals) clearUnsteered(h *Holding) {
	if h.flags&isUnsteered != 0 {
		t.unsteeredRate -= h.rate
		h.flags &^= isUnsteered
	}
}

func (t *totals) setFullAt(now clock.Millis, h *Holding, fullAt clock.Millis) {
	t.weightedFullAt += int64(h.rate) * int64(fullAt/backlogUnit-h.fullAt.expand(now)/backlogUnit)
	h.fullAt = shortTime(fullAt)
}

// computeBacklog returns the cost of filling every buffer at now.
func (t *totals) computeBacklog(now clock.Millis) money.Fractional {
	weightedDeficit := int64(t.rate-t.orphanRate)*int64(now/backlogUnit+1) - t.weightedFullAt
	return money.Rate(weightedDeficit).FractionalCostOver(backlogUnit)
}

// listCharges returns the cumulative charge of each PoP that has one.
func (t *totals) listCharges(now clock.Millis) (pops []uint32, chargedMicros []int64) {
	for pop := range t.pops {
		if charge := &t.pops[pop]; charge.rate != 0 || charge.charged != 0 {
			charge.accrue(now)
			pops, chargedMicros = append(pops, uint32(pop)), append(chargedMicros, int64(charge.charged.RoundUp()))
		}
	}
	return pops, chargedMicros
}

// periodPeak is the larger of a value in the current period and in the previous one.
type periodPeak[T cmp.Ordered] struct {
	current, previous T
	startedAt         clock.Millis
}

func (p *periodPeak[T]) rotate(now, period clock.Millis) {
	if now-p.startedAt >= period {
		*p = periodPeak[T]{previous: p.current, startedAt: now}
	}
}

func (p *periodPeak[T]) getPeak() T { return max(p.current, p.previous) }

// growthMeter measures joins minus departures. Adoptions do not count, because they do not change the audience.
type growthMeter struct {
	netJoinCount int64
	samples      []growthSample
}

type growthSample struct {
	at           clock.Millis
	netJoinCount int64
}

// sample records the count, and returns its mean change per second over the last GrowthPeriod.
func (g *growthMeter) sample(now clock.Millis) float64 {
	g.samples = append(g.samples, growthSample{now, g.netJoinCount})
	for g.samples[0].at < now-GrowthPeriod {
		g.samples = g.samples[1:]
	}
	return float64(g.netJoinCount-g.samples[0].netJoinCount) / GrowthPeriod.Seconds()
}
