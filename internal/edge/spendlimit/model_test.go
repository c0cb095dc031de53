package spendlimit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	seedCount = 50
	firstSlot = slot(1_800_000_000)
)

// naiveRates has a rate for each slot.
type naiveRates map[slot]money.Rate

func (r naiveRates) raise(rate money.Rate, from, end slot) {
	for s := from; s < end; s++ {
		r[s] = max(r[s], rate)
	}
}

// drawPause returns the slots until the next operation. Some pauses exceed slotCount.
func drawPause(random *rand.Rand) slot {
	if random.IntN(50) == 0 {
		return slot(random.IntN(3 * slotCount))
	}
	return slot(random.IntN(4))
}

func TestPaidStepsAreALowerBoundThatIsExactForFewRates(t *testing.T) {
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		rateCount := []int{paidStepCount, 20}[seed%2]
		var paid paidSteps
		expected, current := naiveRates{}, firstSlot
		for range 100 {
			current += drawPause(random)
			rate, end := money.Rate(random.IntN(rateCount+1)), current+slot(random.IntN(150))
			paid.raise(current, rate, end)
			expected.raise(rate, current, end)
			for s := current; s < current+slotCount; s++ {
				actual := paid.getRate(s)
				if actual > expected[s] || rateCount == paidStepCount && actual != expected[s] || actual < paid.getRate(s+1) {
					t.Fatalf("seed %d: %+v has the rate %d at %d, and %d was paid", seed, paid, actual, s, expected[s])
				}
				if rate > 0 && (s < paid.findEnd(rate)) != (actual >= rate) {
					t.Fatalf("seed %d: in %+v, the rate %d ends at %d", seed, paid, rate, paid.findEnd(rate))
				}
			}
		}
	}
}

func TestPoolSellsExactlyWhatItHasBought(t *testing.T) {
	const bucketDepth = 8 * clock.Second
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		p, unsold := pool{current: firstSlot}, naiveRates{}
		var sessions [5]paidSteps
		var expiredCost money.Fractional
		for range 100 {
			current := p.current + drawPause(random)
			for s := p.current; s < current; s++ {
				expiredCost += unsold[s].FractionalCostOver(clock.Second)
			}
			p.expire(current, bucketDepth)

			// Only the slots that the credit covers whole count.
			from := current.getStart() + clock.Millis(random.IntN(20_000)-10_000)
			until, boughtRate := from+clock.Millis(random.IntN(300_000)), money.Rate(1000*random.IntN(3))
			p.addCredit(spending.NoSpend.SwitchAt(from, spending.NewConstant(boughtRate)).EndAt(until))
			for s := max(current, findEndSlot(from)); s < min(findSlot(until), current+slotCount); s++ {
				unsold[s] += boughtRate
			}

			paid := &sessions[random.IntN(len(sessions))]
			rate, limit := money.Rate(1+random.IntN(20_000)), current+slot(random.IntN(150))
			expectedEnd := current
			for ; paid.getRate(expectedEnd) >= rate || expectedEnd < limit && unsold[expectedEnd] >= rate-paid.getRate(expectedEnd); expectedEnd++ {
				unsold[expectedEnd] -= max(0, rate-paid.getRate(expectedEnd))
			}
			end := p.findAffordableEnd(paid, rate, current, limit)
			p.deduct(paid, rate, current, end)
			paid.raise(current, rate, end)
			if end != expectedEnd || p.burst > expiredCost {
				t.Fatalf("seed %d: the rate %d is paid until %d, expected %d; the burst is %v of %v", seed, rate, end, expectedEnd, p.burst, expiredCost)
			}
			for s := current; s < current+slotCount; s++ {
				if actual := *p.unsold.at(s); actual != unsold[s] || actual < 0 {
					t.Fatalf("seed %d: slot %d has the credit %d, expected %d", seed, s, actual, unsold[s])
				}
			}
		}
	}
}

func TestDemandIsTheSumOverItsSessions(t *testing.T) {
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 3))
		d, current := newDemand(), firstSlot
		sessions := make([]SessionCharge, 8)
		costs := make([]grantCost, len(sessions))
		for range 100 {
			previous := current
			current += drawPause(random)
			d.ceilings.advance(previous, current)
			d.reduced.advance(previous, current)
			index := random.IntN(len(sessions))
			c := &sessions[index]
			d.addSession(current, c, -1)
			costs[index] = grantCost{ceiling: money.Rate(10 * random.IntN(6)), reduced: money.Rate(10 * random.IntN(3)), floor: money.Rate(random.IntN(3))}
			c.class = d.findClass(c.class, costs[index])
			c.paid.raise(current, money.Rate(random.IntN(60)), current+slot(random.IntN(150)))
			d.addSession(current, c, 1)

			var actual, expected [2]slotRates
			var total grantCost
			d.ceilings.listPaidRates(current, &actual[0])
			d.reduced.listPaidRates(current, &actual[1])
			for index, cost := range costs {
				total = grantCost{total.ceiling + cost.ceiling, total.reduced + cost.reduced, total.floor + cost.floor}
				for s := current; s < current+slotCount; s++ {
					*expected[0].at(s) += min(cost.ceiling, sessions[index].paid.getRate(s))
					*expected[1].at(s) += min(cost.reduced, sessions[index].paid.getRate(s))
				}
			}
			if sums := (grantCost{d.ceilings.rate, d.reduced.rate, d.floorRate}); sums != total || actual != expected {
				t.Fatalf("seed %d: the sums are %+v, expected %+v, and the paid rates\n%v, expected\n%v", seed, sums, total, actual, expected)
			}
			creditRate := money.Rate(random.IntN(300))
			if limit, expectedLimit := d.findSessionLimit(creditRate), findNaiveLimit(costs, creditRate); limit != expectedLimit {
				t.Fatalf("seed %d: a credit of %d limits %+v to %d, expected %d", seed, creditRate, costs, limit, expectedLimit)
			}
		}
	}
}

// findNaiveLimit returns the highest limit per session at which costs take at most creditRate.
func findNaiveLimit(costs []grantCost, creditRate money.Rate) money.Rate {
	for limit := money.Rate(0); slices.ContainsFunc(costs, func(cost grantCost) bool { return cost.ceiling+cost.floor > limit }); limit++ {
		var total money.Rate
		for _, cost := range costs {
			total += min(cost.ceiling, max(0, limit+1-cost.floor))
		}
		if total > creditRate {
			return limit
		}
	}
	return math.MaxInt64
}
