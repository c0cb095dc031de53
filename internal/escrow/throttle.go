package escrow

import (
	"math"
	"sort"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/sliceutil"
)

// throttle finds the per-session spend rate at which the requested ceilings fit a limit. An equal rate for all
// throttled sessions maximizes the sum of the logarithms of their bitrates.
type throttle struct {
	// classes is indexed by classIndex.
	classes []demandClass
	// demand is the cost of the requested ceilings.
	demand money.Rate
	// sessionLimit is math.MaxInt64 while the demand fits.
	sessionLimit money.Rate
}

// classIndex identifies a provider and a requested rung. 0 is no request.
type classIndex uint16

type demandClass struct {
	sessionCount int64
	// rate is at least seatRate. ceilingRate and lowestRate are the same two without retries.
	rate, seatRate, ceilingRate, lowestRate money.Rate
}

func findClass(provider, rung int) classIndex {
	return classIndex(1 + provider*config.MaxRungCount + rung)
}

func (t *throttle) reconfigure(terms *Terms) {
	ladder := terms.Topology.Ladder
	classCount := int(findClass(len(terms.Topology.Deployment.Providers), 0))
	t.classes = sliceutil.Extend(t.classes, classCount)
	for _, pop := range terms.Topology.Pops {
		for rung := range config.MaxRungCount {
			class := &t.classes[findClass(pop.Provider, rung)]
			class.seatRate = pop.Price.RateAt(terms.SeatKbps)
			class.ceilingRate, class.lowestRate = pop.Price.RateAt(int64(ladder[min(rung, len(ladder)-1)])), pop.Price.RateAt(int64(ladder[0]))
			class.rate = max(class.seatRate, class.ceilingRate)
		}
	}
}

func (t *throttle) setClass(h *Holding, class classIndex) {
	t.classes[h.class].sessionCount--
	t.classes[class].sessionCount++
	h.class = class
}

// computeRate returns the cost of the requested ceilings under sessionLimit.
func (t *throttle) computeRate(sessionLimit money.Rate) (total money.Rate) {
	for _, class := range t.classes {
		total += money.Rate(class.sessionCount) * max(class.seatRate, min(class.rate, sessionLimit))
	}
	return total
}

// computeCeilingRate returns what the sessions spend under sessionLimit if no request fails.
func (t *throttle) computeCeilingRate() (total money.Rate) {
	for _, class := range t.classes {
		total += money.Rate(class.sessionCount) * max(class.lowestRate, min(class.ceilingRate, t.sessionLimit))
	}
	return total
}

func (t *throttle) measureDemand() { t.demand = t.computeRate(math.MaxInt64) }

// solve sets sessionLimit. It follows measureDemand.
func (t *throttle) solve(limit money.Rate) {
	t.sessionLimit = math.MaxInt64
	if t.demand > limit {
		t.sessionLimit = money.Rate(sort.Search(int(limit), func(rate int) bool {
			return t.computeRate(money.Rate(rate+1)) > limit
		}))
	}
}
