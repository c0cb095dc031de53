//go:build extended

package promises

import (
	"fmt"
	"sort"
)

const (
	maxStopMs = 17_000
	// maxRestoreRecoveryMs is the time after a resume within which viewers join again and edges get decisions.
	maxRestoreRecoveryMs = 60_000
)

// edgeHistory has the samples of each edge, in order of time.
type edgeHistory [][]edgeSample

func newEdgeHistory(r *record) edgeHistory {
	history := make(edgeHistory, len(edgeNames))
	for _, sample := range r.EdgeSamples {
		history[sample.Edge] = append(history[sample.Edge], sample)
	}
	return history
}

// holdsThroughout reports whether condition is true of all samples of the edge of e, from the last before e to the first
// after it.
func (h edgeHistory) holdsThroughout(e exchange, condition func(edgeSample) bool) bool {
	samples := h[e.Edge]
	first := sort.Search(len(samples), func(i int) bool { return samples[i].ReplyMs >= e.SentMs }) - 1
	last := sort.Search(len(samples), func(i int) bool { return samples[i].SentMs > e.TakenMs })
	return first >= 0 && last < len(samples) && countMatches(samples[first:last+1], condition) == last+1-first
}

// checkOverrides requires that an edge whose settings include an override sends no viewer to a PoP that it forbids, and
// gives none a new ceiling above its limit.
func checkOverrides(r *record) (v verdict) {
	history := newEdgeHistory(r)
	overrides := map[string][]write{}
	for _, w := range r.Writes {
		if w.IsCommitted && w.Override != nil {
			overrides[w.Override.Cohorts] = append(overrides[w.Override.Cohorts], w)
		}
	}
	var moveCount, ceilingCount int
	replaySessions(r, func(before playerState, e exchange) {
		isMove := e.MoveTo != noPop && !e.IsUndirected
		isRenewal := e.Ceiling.HoldUntilMs > max(e.SentMs, before.ceiling.HoldUntilMs)+reportIntervalMs && !before.hasUnknownLifetime
		isNewCeiling := e.Ceiling.Rung != noRung && (before.path == noPop || isRaise(before, e) || isRenewal)
		if e.IsLeaving || !isMove && !isNewCeiling {
			return
		}
		for _, w := range overrides[formatCohort(splitCohort(e.Cohort))] {
			expiryMs := w.SentMs + 1000*int64(w.Override.DurationSeconds) - 2*maxLinkSkewMs
			if e.TakenMs >= expiryMs || !history.holdsThroughout(e, func(s edgeSample) bool { return s.SettingsVersion >= w.Version }) {
				continue
			}
			if w.Override.Kind == "forbid" && isMove {
				moveCount++
				if pops[e.MoveTo].Provider == w.Override.Provider {
					v.addViolation("%+v goes from PoP %d to %s, against version %d: %+v", e, before.path, pops[e.MoveTo].Name, w.Version, *w.Override)
				}
			}
			if w.Override.Kind == "limit" && isNewCeiling {
				ceilingCount++
				if ladderKbps[e.findGrantedRung()] > int(w.Override.CeilingKbps) {
					v.addViolation("%+v follows %+v, against version %d: %+v", e, before.ceiling, w.Version, *w.Override)
				}
			}
		}
	})
	v.summary = fmt.Sprintf("%d joins and moves, and %d ceilings, under an override", moveCount, ceilingCount)
	return v
}

func checkStops(r *record) (v verdict) {
	var longestMs int64
	for _, s := range r.Stops {
		longestMs = max(longestMs, s.ExitMs-s.SignalMs)
		if s.Failure != "" || s.ExitMs-s.SignalMs > maxStopMs {
			v.addViolation("expected exit status 0 within %d ms of SIGTERM: %+v", maxStopMs, s)
		}
	}
	if len(r.Stops) == 0 {
		v.addViolation("no node was stopped gracefully")
	}
	v.summary = fmt.Sprintf("%d graceful stops, the longest in %d ms (limit %d)", len(r.Stops), longestMs, maxStopMs)
	return v
}

// checkOverload requires that an overloaded edge still admits viewers and renews grants.
func checkOverload(r *record) (v verdict) {
	history := newEdgeHistory(r)
	var joinCount, grantCount int
	replaySessions(r, func(before playerState, e exchange) {
		switch {
		case e.IsLeaving || !history.holdsThroughout(e, edgeSample.isOverloaded):
		case before.path == noPop:
			joinCount++
		case e.Ceiling.HoldUntilMs > before.ceiling.HoldUntilMs:
			grantCount++
		}
	})
	v.summary = fmt.Sprintf("overloaded edges admitted %d viewers and renewed %d grants", joinCount, grantCount)
	if joinCount == 0 || grantCount == 0 {
		v.addViolation("%s", v.summary)
	}
	return v
}

// checkRestore requires joins, raises and decisions soon after the resume. Other checks cover the bill and the sequences.
func checkRestore(r *record) (v verdict) {
	isInTime := func(timeMs int64) bool {
		return timeMs > r.Restore.ResumedMs && timeMs < r.Restore.ResumedMs+maxRestoreRecoveryMs
	}
	var joinCount, raiseCount int
	replaySessions(r, func(before playerState, e exchange) {
		switch {
		case e.IsLeaving || !isInTime(e.SentMs):
		case before.path == noPop:
			joinCount++
		case isRaise(before, e):
			raiseCount++
		}
	})
	leaseCount := countMatches(r.Applied, func(line appliedLine) bool { return line.Type == "apply" && isInTime(line.TimeMs) })
	v.summary = fmt.Sprintf("resumed %d ms after the loss; %d joins, %d raises and %d leases in the next %d ms",
		r.Restore.ResumedMs-r.Restore.LossMs, joinCount, raiseCount, leaseCount, maxRestoreRecoveryMs)
	if min(joinCount, raiseCount, leaseCount) == 0 {
		v.addViolation("%s", v.summary)
	}
	return v
}
