package spendlimit

import (
	"math"
	"sort"

	"kiwara.example/steer/internal/protocol/money"
)

// grantCost is the rates of a grant's steps. ceiling and reduced are the parts above floor.
type grantCost struct{ ceiling, reduced, floor money.Rate }

// classIndex identifies the grantCost that a session requests. 0 is no request.
type classIndex uint32

type demandClass struct {
	grantCost
	sessionCount int64
}

// demand sums the grants that the active sessions request, and what is already paid of them.
type demand struct {
	// classes is indexed by classIndex.
	classes           []demandClass
	classIndexes      map[grantCost]classIndex
	floorRate         money.Rate
	ceilings, reduced stepDemand
}

// stepDemand is the demand for one step of all grants.
type stepDemand struct {
	rate money.Rate
	// paidRate is the part of rate that is paid for the current slot. drops has the amount by which that falls at each later one.
	paidRate money.Rate
	drops    slotRates
}

func newDemand() demand {
	return demand{classes: make([]demandClass, 1), classIndexes: map[grantCost]classIndex{{}: 0}}
}

// findClass returns the class of cost. previous is the session's last one.
func (d *demand) findClass(previous classIndex, cost grantCost) classIndex {
	if d.classes[previous].grantCost == cost {
		return previous
	}
	class, found := d.classIndexes[cost]
	if !found {
		class = classIndex(len(d.classes))
		d.classIndexes[cost] = class
		d.classes = append(d.classes, demandClass{grantCost: cost})
	}
	return class
}

// addSession counts c sign times. Each change of its class or paid steps comes between a call with -1 and one with 1.
func (d *demand) addSession(current slot, c *SessionCharge, sign money.Rate) {
	class := &d.classes[c.class]
	class.sessionCount += int64(sign)
	d.floorRate += sign * class.floor
	d.ceilings.addSession(current, &c.paid, class.ceiling, sign)
	d.reduced.addSession(current, &c.paid, class.reduced, sign)
}

func (d *stepDemand) addSession(current slot, paid *paidSteps, rate, sign money.Rate) {
	d.rate += sign * rate
	var laterRate money.Rate
	for index := paidStepCount - 1; index >= 0; index-- {
		if usefulRate := min(rate, paid.rates[index]); paid.ends[index] > current && usefulRate > laterRate {
			d.paidRate += sign * (usefulRate - laterRate)
			*d.drops.at(paid.ends[index]) += sign * (usefulRate - laterRate)
			laterRate = usefulRate
		}
	}
}

// advance follows the change of the current slot from previous.
func (d *stepDemand) advance(previous, current slot) {
	for s := previous + 1; s <= min(current, previous+slotCount); s++ {
		d.paidRate -= *d.drops.at(s)
		*d.drops.at(s) = 0
	}
}

// listPaidRates sets each element of paid to the part of d.rate that is paid for its slot.
func (d *stepDemand) listPaidRates(current slot, paid *slotRates) {
	rate := d.paidRate
	for s := current; s < current+slotCount; s++ {
		rate -= *d.drops.at(s)
		*paid.at(s) = rate
	}
}

// findSessionLimit returns the spend rate per session, with its floor, at which the ceilings take at most creditRate. An equal rate
// for all throttled sessions maximizes the sum of the logarithms of their bitrates.
func (d *demand) findSessionLimit(creditRate money.Rate) money.Rate {
	if d.ceilings.rate <= creditRate {
		return math.MaxInt64
	}
	return money.Rate(sort.Search(int(d.ceilings.rate+d.floorRate), func(limit int) bool {
		var total money.Rate
		for index := range d.classes {
			class := &d.classes[index]
			total += money.Rate(class.sessionCount) * min(class.ceiling, max(0, money.Rate(limit+1)-class.floor))
		}
		return total > creditRate
	}))
}
