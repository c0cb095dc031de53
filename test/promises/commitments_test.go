//go:build extended

package promises

import (
	"context"
	"fmt"
	"slices"
)

// commitment is what the players could still spend from TimeMs on if no edge ever answered again.
type commitment struct {
	TimeMs int64
	// Dollars is for the rest of the current window, and for the next one.
	Dollars [2]float64
	// ModuleCeilingKbps is the sum of the current ceilings of the ModuleCount module players.
	ModuleCount, ModuleCeilingKbps int
}

// sampleCommitments records a commitment each second. A session that is idle, and must be admitted again, has none.
func (w *world) sampleCommitments(ctx context.Context) {
	for sleepFor(ctx, 1000) {
		w.Lock()
		sample := commitment{TimeMs: w.getTimeMs()}
		for _, v := range w.viewers {
			p := v.fieldPlayer
			if p == nil || sample.TimeMs-p.activeMs >= idleTimeoutMs {
				continue
			}
			if p.kind == modulePlayer {
				sample.ModuleCount++
				sample.ModuleCeilingKbps += ladderKbps[p.ceiling.findRung(sample.TimeMs)]
			}
			for offset, dollars := range w.computePermittedDollars(p, sample.TimeMs) {
				sample.Dollars[offset] += dollars
			}
		}
		w.record.Commitments = append(w.record.Commitments, sample)
		w.Unlock()
	}
}

// computePermittedDollars returns the part of p in commitment.Dollars. A player without the module can take any
// listed pathway, except that the gate of a premium one serves nothing until an edge has paid for it.
func (w *world) computePermittedDollars(p *fieldPlayer, nowMs int64) (dollars [2]float64) {
	windowEndMs := (nowMs/w.record.WindowMs + 1) * w.record.WindowMs
	usablePops := []int{p.path}
	if p.kind != modulePlayer {
		isHeld := func(pop int) bool { return isPremium(pop) && w.record.isGated(pop) }
		usablePops = append(usablePops, slices.DeleteFunc(slices.Clone(p.pathways), isHeld)...)
	}
	for _, pop := range usablePops {
		currentBits := w.computePermittedBits(p, pop, nowMs, windowEndMs)
		nextBits := w.computePermittedBits(p, pop, nowMs, windowEndMs+w.record.WindowMs) - currentBits
		dollars[0] = max(dollars[0], computeDollars(pop, currentBits)*(1+overheadRatio))
		dollars[1] = max(dollars[1], computeDollars(pop, nextBits)*(1+overheadRatio))
	}
	return dollars
}

// computePermittedBits returns the media that p is sure to get at pop from nowMs until endMs. Only the gate sees the grant
// of a standard or passive player, so that counts as the lowest rung.
func (w *world) computePermittedBits(p *fieldPlayer, pop int, nowMs, endMs int64) int64 {
	switch {
	case p.kind == modulePlayer:
		p.bucket.refill(nowMs)
		return p.bucket.sumBitsUntil(endMs)
	case w.record.isGated(pop):
		return int64(computeBandwidthKbps(0)) * (endMs - nowMs)
	default:
		return int64(computeBandwidthKbps(p.topRung)) * max(0, min(endMs, p.expiresMs)-nowMs)
	}
}

// checkCommitments requires that the bill so far and the commitment never exceed the cap together. Pacing keeps the bill
// alone under the cap in most runs, so that would hide most faults of the escrow.
func checkCommitments(r *record) (v verdict) {
	bills := make([]float64, r.EndMs/r.WindowMs+2)
	computeCost := newDownloadPricer(r)
	downloads := r.Downloads
	var highestRatio float64
	for _, c := range r.Commitments {
		for ; len(downloads) > 0 && downloads[0].ServedMs < c.TimeMs; downloads = downloads[1:] {
			bills[downloads[0].ServedMs/r.WindowMs] += computeCost(downloads[0])
		}
		for offset, dollars := range c.Dollars {
			window := c.TimeMs/r.WindowMs + int64(offset)
			ratio := (bills[window] + dollars) / findCap(r, window*r.WindowMs)
			highestRatio = max(highestRatio, ratio)
			if ratio > 1 {
				v.addViolation("at %d ms, %.4f of the cap of window %d is spent or granted", c.TimeMs, ratio, window)
			}
		}
	}
	v.summary = fmt.Sprintf("%d samples, with up to %.3f of a cap spent or granted", len(r.Commitments), highestRatio)
	return v
}
