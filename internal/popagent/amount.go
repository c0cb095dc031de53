package popagent

import "math"

const (
	// maxHeadroom keeps sums of token counts far from overflow.
	maxHeadroom = 1 << 30
	// unlimitedKbps is the bitrate limit of an advert that has none. No window's arrivals reach half of it.
	unlimitedKbps = 1 << 52
)

// amount measures arrivals in the two dimensions that an advert limits.
type amount struct {
	count int64
	// kbps sums the highest nominal bitrate that each arrival can reach in its first admission window.
	kbps int64
}

// newLimit converts an advert, in which a headroomKbps of 0 is no limit.
func newLimit(headroom, headroomKbps int64) amount {
	limit := amount{count: min(headroom, maxHeadroom), kbps: unlimitedKbps}
	if headroomKbps > 0 {
		limit.kbps = min(headroomKbps, unlimitedKbps)
	}
	return limit
}

func (a amount) hasKbpsLimit() bool { return a.kbps < unlimitedKbps/2 }

func (a amount) add(b amount) amount { return amount{a.count + b.count, a.kbps + b.kbps} }

// subtract returns a - b, with 0 for a negative dimension.
func (a amount) subtract(b amount) amount {
	return amount{max(a.count-b.count, 0), max(a.kbps-b.kbps, 0)}
}

func (a amount) min(b amount) amount { return amount{min(a.count, b.count), min(a.kbps, b.kbps)} }

func (a amount) max(b amount) amount { return amount{max(a.count, b.count), max(a.kbps, b.kbps)} }

// covers reports whether a is at least b in both dimensions.
func (a amount) covers(b amount) bool { return a.count >= b.count && a.kbps >= b.kbps }

// unlimitedAmount exceeds every cumulative total.
var unlimitedAmount = amount{math.MaxInt64 / 2, math.MaxInt64 / 2}

// allowance keeps a cumulative total within what the agent's mirrors have reserved.
type allowance struct {
	spent, limit amount
	// isShort means that limit has refused something since the last mirror.
	isShort bool
}

func (a *allowance) getRemainder() amount { return a.limit.subtract(a.spent) }
