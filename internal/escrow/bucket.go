package escrow

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/money"
)

const (
	// burstDivisor makes the bucket's depth this fraction of the time left in the budget window, because money that is
	// in the bucket at the window's end stays unspent.
	burstDivisor = 100
	minBurst     = clock.Second / 8
)

// bucket holds unused allowance for one-off costs. Joins and moves may empty it; raises and failed requests may use
// only its upper half.
type bucket struct {
	level, reserve money.Fractional
	// debt is the cost of failed requests that the bucket could not pay. The ledger's retry reserve covers it, because
	// each session that adds to it falls to the lowest rung, and none rises until it is repaid.
	debt money.Fractional
}

// ComputeBucketDepth returns the most that an edge's bucket holds at now, when its allowance is allowed.
func (t *Terms) ComputeBucketDepth(now clock.Millis, allowed money.Rate) money.Fractional {
	windows, ladder := t.Topology.Windows, t.Topology.Ladder
	remaining := windows.StartOf(windows.WindowAt(now-Guard)+1) - now
	// A small audience needs room for one move of a session at the highest rung.
	oneMove := t.Topology.LowestPrice.RateAt(int64(ladder[len(ladder)-1])).FractionalCostOver(2 * t.Segment)
	depth := max(oneMove, allowed.FractionalCostOver(max(minBurst, remaining/burstDivisor)))
	return min(depth, allowed.FractionalCostOver(t.MaxBurst))
}

func (b *bucket) refill(amount, depth money.Fractional) {
	b.level, b.reserve = b.level+amount, depth/2
	repaid := min(b.debt, b.getSurplus())
	b.debt -= repaid
	b.level = min(b.level-repaid, depth)
}

// getSurplus returns the amount that raises and failed requests may draw. It is 0 while there is debt.
func (b *bucket) getSurplus() money.Fractional { return max(0, b.level-b.reserve) }

// drawWaste draws the cost of failed requests, and reports whether the bucket could pay all of it.
func (b *bucket) drawWaste(cost money.Fractional) (paid bool) {
	drawn := min(cost, b.getSurplus())
	b.level -= drawn
	b.debt += cost - drawn
	return drawn == cost
}
