package pacing

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxBidAge is longer than the longest planning period.
	maxBidAge = 6 * clock.Second
	// maxTelemetryAge is the age of the oldest measurement behind a price when it is issued. The rest of the freshness
	// limit is for the way to the edges.
	maxTelemetryAge = 21 * clock.Second / 2
	bisectionCount  = 20
)

type shardBid struct {
	*message.SpendBid
	bidder     topology.NodeID
	receivedAt clock.Millis
}

// demand is the sum of the shards' demand curves.
type demand struct {
	// bids is indexed by shard.
	bids  []shardBid
	fresh []*message.SpendBid
	// audiences has one element for each selectFresh whose bids are still fresh, oldest first.
	audiences []audience
}

// audience is the viewers of the bids that were fresh at selectedAt, and the time of their oldest measurement.
type audience struct {
	selectedAt, oldestAt clock.Millis
	viewerCount          float64
	shardCount           int
}

func (d *demand) record(now clock.Millis, from topology.NodeID, bid *message.SpendBid) {
	d.bids = sliceutil.Extend(d.bids, int(bid.Shard)+1)
	d.bids[bid.Shard] = shardBid{bid, from, now}
}

func isUsable(bid *message.SpendBid) bool {
	isInvalid := func(value float64) bool { return !(value >= 0) || math.IsInf(value, 1) }
	return !isInvalid(math.Abs(bid.TransientKbps)) && len(bid.TargetsKbps) > 0 && len(bid.TargetsKbps) == len(bid.SpendKbps) && slices.IsSorted(bid.TargetsKbps) &&
		bid.TargetsKbps[0] > 0 && !slices.ContainsFunc(bid.TargetsKbps, isInvalid) && !slices.ContainsFunc(bid.SpendKbps, isInvalid)
}

// selectFresh selects the bids that the other methods use, and returns the time of their oldest measurement.
func (d *demand) selectFresh(now clock.Millis) (oldestAt clock.Millis) {
	d.fresh = d.fresh[:0]
	oldestAt = now
	var viewerCount float64
	for _, bid := range d.bids {
		if measuredAt := clock.Millis(bid.GetOldestMs()); now-measuredAt <= maxTelemetryAge && isUsable(bid.SpendBid) {
			d.fresh = append(d.fresh, bid.SpendBid)
			oldestAt = min(oldestAt, measuredAt)
			viewerCount += bid.ViewerCount
		}
	}
	d.audiences = slices.DeleteFunc(d.audiences, func(a audience) bool { return now-a.oldestAt > maxTelemetryAge })
	d.audiences = append(d.audiences, audience{now, oldestAt, viewerCount, len(d.fresh)})
	return oldestAt
}

func (d *demand) getViewerCount() float64 { return d.audiences[len(d.audiences)-1].viewerCount }

// measureTrend returns the change of getViewerCount per second, and the time of the oldest measurement behind it.
func (d *demand) measureTrend() (viewersPerSecond float64, oldestAt clock.Millis) {
	last := d.audiences[len(d.audiences)-1]
	// A shard's first bid, as after a change of the ledger's leader, is no growth of the audience.
	first := d.audiences[slices.IndexFunc(d.audiences, func(a audience) bool { return a.shardCount >= last.shardCount })]
	return numeric.DivideOrZero(last.viewerCount-first.viewerCount, (last.selectedAt - first.selectedAt).Seconds()), first.oldestAt
}

// predictSpend returns the spend at targetKbps, in kbit/s at the lowest price.
func (d *demand) predictSpend(targetKbps float64) (spendKbps float64) {
	for _, bid := range d.fresh {
		spendKbps += interpolate(bid.TargetsKbps, bid.SpendKbps, targetKbps)
	}
	return spendKbps
}

// sumTransients returns the present deviation of the nominal bitrates from predictSpend.
func (d *demand) sumTransients() (spendKbps float64) {
	for _, bid := range d.fresh {
		spendKbps += bid.TransientKbps
	}
	return spendKbps
}

// findTarget returns the highest target in the range of the curves whose spend is at most spendKbps, or else the lowest.
func (d *demand) findTarget(spendKbps float64) float64 {
	low := math.Inf(1)
	high := 0.0
	for _, bid := range d.fresh {
		low = min(low, bid.TargetsKbps[0])
		high = max(high, bid.TargetsKbps[len(bid.TargetsKbps)-1])
	}
	for range bisectionCount {
		if middle := math.Sqrt(low * high); d.predictSpend(middle) <= spendKbps {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// interpolate evaluates the piecewise linear function through the points (xs[i], ys[i]), which is constant outside them.
func interpolate(xs, ys []float64, x float64) float64 {
	index, _ := slices.BinarySearch(xs, x)
	if index == 0 || index == len(xs) {
		return ys[min(index, len(ys)-1)]
	}
	return ys[index-1] + (ys[index]-ys[index-1])*(x-xs[index-1])/(xs[index]-xs[index-1])
}
