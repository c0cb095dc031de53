//go:build extended

package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/base/sliceutil"
)

// budgetSample is the budget of one status whose figures were current. AsOfMs is the time of its oldest data.
type budgetSample struct {
	AsOfMs, WindowStartMs                      int64
	CapDollars, SpentDollars, CommittedDollars float64
	IsCapPending                               bool
}

func (w *world) sampleBudget(ctx context.Context, client *admin.Client) {
	for sleepFor(ctx, 1000) {
		view, err := client.GetStatus(ctx)
		if err != nil || !view.Budget.Coverage.IsCurrent() {
			continue
		}
		budget := view.Budget
		sample := budgetSample{
			budget.Coverage.AsOf.UnixMilli() - w.origin.UnixMilli(), budget.WindowStart.UnixMilli() - w.origin.UnixMilli(),
			budget.CapDollars, budget.SpentDollars, budget.CommittedDollars, budget.IsCapPending,
		}
		w.update(func() { w.record.BudgetSamples = append(w.record.BudgetSamples, sample) })
	}
}

func (w *world) readSpend(ctx context.Context, client *admin.Client) bool {
	rows, err := client.GetSpend(ctx, admin.SpendQuery{})
	w.update(func() { w.record.Spend = rows })
	return err == nil
}

// roundAgeMs covers the age of the round behind a status.
const roundAgeMs = 5000

// computeCumulativeBills returns the bill from time 0 until each second.
func computeCumulativeBills(r *record) []float64 {
	billsUntil := make([]float64, r.EndMs/1000+2)
	computeCost := newDownloadPricer(r)
	for _, d := range r.Downloads {
		billsUntil[d.ServedMs/1000+1] += computeCost(d)
	}
	if r.Field == nil {
		bySecond := *r
		bySecond.WindowMs = 1000
		copy(billsUntil[1:], computeBills(&bySecond))
	}
	for second := 1; second < len(billsUntil); second++ {
		billsUntil[second] += billsUntil[second-1]
	}
	return billsUntil
}

// checkAccounts requires that the spent and the committed money of each status cover the bill so far.
func checkAccounts(r *record) (v verdict) {
	// roundingRatio and maxUndercount are shares of the cap.
	const (
		roundingRatio = 0.001
		maxUndercount = 0.01
	)
	billsUntil := computeCumulativeBills(r)
	var highestUndercount float64
	for _, s := range r.BudgetSamples {
		untilMs := min(s.AsOfMs-roundAgeMs, s.WindowStartMs+r.WindowMs, r.EndMs)
		if s.WindowStartMs < 0 || untilMs <= s.WindowStartMs {
			continue
		}
		bill := billsUntil[untilMs/1000] - billsUntil[s.WindowStartMs/1000]
		undercount := (bill - s.SpentDollars) / s.CapDollars
		highestUndercount = max(highestUndercount, undercount)
		if undercount > maxUndercount || s.CommittedDollars < bill-roundingRatio*s.CapDollars {
			v.addViolation("the bill is already $%.6f in %+v", bill, s)
		}
	}
	if len(r.BudgetSamples) == 0 {
		v.addViolation("no status had a current budget")
	}
	v.summary = fmt.Sprintf("%d samples; spent up to %.4f of the cap below the bill (limit %g)", len(r.BudgetSamples), highestUndercount, maxUndercount)
	return v
}

// checkCommitted requires that the committed spend of each status is within the cap, unless that is pending.
func checkCommitted(r *record) (v verdict) {
	const (
		// firstCutMs is the time for which the first write, which sets the highest cap of the run, may be pending.
		firstCutMs = 30_000
		maxRatio   = 1.001
	)
	var highestRatio float64
	for _, s := range r.BudgetSamples {
		// The status calls any excess pending in a window with a cut, so only the first cut of the cap or a higher price excuses one.
		isRepriced := slices.ContainsFunc(r.Writes, func(w write) bool { return w.RepricedProvider != "" && w.SentMs <= s.AsOfMs+roundAgeMs })
		if s.AsOfMs < r.Writes[0].ReplyMs+firstCutMs && (s.IsCapPending || s.CapDollars > 1.5*r.Writes[0].CapDollars) || s.IsCapPending && isRepriced {
			continue
		}
		ratio := s.CommittedDollars / r.Writes[0].CapDollars
		highestRatio = max(highestRatio, ratio)
		if ratio > maxRatio {
			v.addViolation("%.4f of the cap is committed in %+v", ratio, s)
		}
	}
	v.summary = fmt.Sprintf("committed up to %.4f of the cap (limit %g)", highestRatio, maxRatio)
	return v
}

// checkSpend compares steer spend with the bill of the windows whose meters have reported. A gap in the readings can move spend
// between windows, so the run must have none across the end of the last such window.
func checkSpend(r *record) (v verdict) {
	const (
		meterAgeMs = 30_000
		// maxError is a share of the cap.
		maxError = 0.02
	)
	reported := map[int64]float64{}
	for _, row := range r.Spend {
		reported[(row.WindowStart.UnixMilli()-r.OriginUnixMs)/r.WindowMs] += row.Dollars
	}
	v.summary = "(steer spend - bill) / cap:"
	var totalError float64
	for window, bill := range computeBills(r) {
		if int64(window+1)*r.WindowMs+meterAgeMs < r.EndMs {
			share := (reported[int64(window)] - bill) / r.Writes[0].CapDollars
			totalError += share
			v.summary += fmt.Sprintf(" %+.3f", share)
		}
	}
	v.summary += fmt.Sprintf("; in total %+.3f (limit %g either way)", totalError, maxError)
	if math.Abs(totalError) > maxError {
		v.addViolation("steer spend differs from the bill of the closed windows by %+.3f of a cap", totalError)
	}
	return v
}

// isCostlierPremiumMove reports whether e enters the premium tier, unless it has a ceiling that costs no more than the one held.
func isCostlierPremiumMove(before playerState, e exchange) bool {
	if !isPremium(e.MoveTo) || isPremium(before.path) {
		return false
	}
	return e.Ceiling.Rung == noRung ||
		computeDollars(e.MoveTo, int64(ladderKbps[e.findGrantedRung()])) > computeDollars(before.path, int64(ladderKbps[findHeldRung(before, e)]))
}

// checkUnconfirmed requires that no ceiling rises, and that no move to a premium PoP raises a session's cost, without the ledger.
func checkUnconfirmed(r *record) (v verdict) {
	// confirmationMs is the documented time for which a confirmation lasts, with the life of a batch.
	const confirmationMs = 5000 + replyTimeoutMs
	var replyCount, joinCount int
	replaySessions(r, func(before playerState, e exchange) {
		isInside := func(p period) bool { return e.SentMs > p.StartMs+confirmationMs && e.TakenMs < p.EndMs }
		if e.IsLeaving || e.IsUndirected || !slices.ContainsFunc(r.Unconfirmed, isInside) {
			return
		}
		replyCount++
		if before.path == noPop {
			joinCount++
		} else if isRaise(before, e) || isCostlierPremiumMove(before, e) {
			v.addViolation("%+v escalates from %+v without the ledger", e, before)
		}
	})
	if replyCount == 0 {
		v.addViolation("no reply was taken without the ledger")
	}
	v.summary = fmt.Sprintf("%d replies and %d joins without the ledger", replyCount, joinCount)
	return v
}

// checkHolds requires that the ceiling of a module that plays on falls by at most one rung in each of r.Holds. Ceilings
// alternate between adjacent rungs, so the reference is the lowest of the referenceMs before the period. A session that is moved
// before period.ConfirmedUntilMs takes the last decision for its new PoP, which most sessions there have by then.
func checkHolds(r *record) (v verdict) {
	const referenceMs = 10_000
	for _, p := range r.Holds {
		references, lowest, isExempt := map[uint64]int{}, map[uint64]int{}, map[uint64]bool{}
		moves, rungCounts := map[uint64]exchange{}, map[int][]int{}
		replaySessions(r, func(before playerState, e exchange) {
			if e.TakenMs < p.StartMs-referenceMs || before.sinceMs > p.EndMs {
				return
			}
			if e.TakenMs > p.StartMs && e.SentMs < p.ConfirmedUntilMs && e.Ceiling.Rung != noRung {
				if e.MoveTo != noPop && e.MoveTo != before.path {
					moves[e.Session] = e
				} else {
					rungCounts[before.path] = sliceutil.Extend(rungCounts[before.path], len(ladderKbps))
					rungCounts[before.path][e.Ceiling.Rung]++
				}
			}
			if before.path == noPop || before.hasUnknownLifetime || (e.IsResuming || e.IsFallback) && e.TakenMs <= p.EndMs {
				isExempt[e.Session] = true
				return
			}
			// A ceiling is lowest at the end of its use, and one that spans the start counts on both sides.
			lowerTo := func(rungs map[uint64]int, endMs int64) {
				rung := before.ceiling.findRung(min(e.TakenMs, endMs))
				if earlier, isKnown := rungs[e.Session]; !isKnown || rung < earlier {
					rungs[e.Session] = rung
				}
			}
			if before.sinceMs <= p.StartMs {
				lowerTo(references, p.StartMs)
			}
			if e.TakenMs > p.StartMs {
				lowerTo(lowest, p.EndMs)
			}
		})
		for session, move := range moves {
			if reference, isKnown := references[session]; isKnown && rungCounts[move.MoveTo] != nil {
				counts := rungCounts[move.MoveTo]
				references[session] = min(reference, max(move.Ceiling.Rung, slices.Index(counts, slices.Max(counts))))
			}
		}
		fallCounts := map[int]int{}
		var sessionCount int
		for _, session := range slices.Sorted(maps.Keys(references)) {
			if rung, isKnown := lowest[session]; isKnown && !isExempt[session] {
				sessionCount++
				fallCounts[max(0, references[session]-rung)]++
				if rung < references[session]-1 {
					v.addViolation("session %d fell from rung %d to %d in %+v", session, references[session], rung, p)
				}
			}
		}
		if sessionCount == 0 {
			v.addViolation("no session played through %+v", p)
		}
		v.summary += fmt.Sprintf("[%s: sessions by rungs lost %v] ", p.Name, fallCounts)
	}
	return v
}

// checkContinuity requires that the sessions which play when all nodes stop are served until they return.
func checkContinuity(r *record) (v verdict) {
	const (
		maxWaitMs = 5000
		// Below minShare, too few sessions remain to test the promise. About four in five end, or need an admission
		// after a pause or a failover.
		minShare = 0.05
	)
	for _, p := range r.Blackouts {
		servedMs := map[sessionAtPop]int64{}
		first, last := map[uint64]bool{}, map[uint64]bool{}
		for _, d := range r.Downloads {
			key := sessionAtPop{d.Session, d.Pop}
			previousMs, isKnown := servedMs[key]
			isPlaying := isKnown && d.RequestedMs-previousMs < idleTimeoutMs/2
			isInside := d.RequestedMs > p.StartMs && d.RequestedMs < p.EndMs
			if isInside && isPlaying && (d.Status != http.StatusOK || d.ServedMs-d.RequestedMs > maxWaitMs) {
				v.addViolation("%+v follows a download at %d ms", d, previousMs)
			}
			if d.Status != http.StatusOK {
				continue
			}
			servedMs[key] = d.ServedMs
			if d.ServedMs > p.StartMs-maxWaitMs && d.ServedMs < p.StartMs {
				first[d.Session] = true
			} else if d.ServedMs > p.EndMs-maxWaitMs && d.ServedMs < p.EndMs {
				last[d.Session] = true
			}
		}
		v.summary += fmt.Sprintf("%d sessions played at the start of the outage, and %d at its end", len(first), len(last))
		if float64(len(last)) <= minShare*float64(len(first)) {
			v.addViolation("%s", v.summary)
		}
	}
	return v
}

// checkJoins limits the share of the joiners that wait, once the first audience has passed the headroom.
func checkJoins(r *record) (v verdict) {
	const (
		startMs      = 60_000
		maxWaitMs    = 10_000
		maxLateShare = 0.005
	)
	requestedMs, admittedMs := map[uint64]int64{}, map[uint64]int64{}
	for _, e := range r.Exchanges {
		if e.Path != noPop || e.IsLeaving {
			continue
		}
		if _, isKnown := requestedMs[e.Session]; !isKnown {
			requestedMs[e.Session] = e.SentMs
		}
		if e.TakenMs != noTime {
			admittedMs[e.Session] = e.TakenMs
		}
	}
	var joinerCount, lateCount int
	for session, sentMs := range requestedMs {
		if sentMs < startMs || sentMs > r.EndMs-maxWaitMs {
			continue
		}
		joinerCount++
		if takenMs, isAdmitted := admittedMs[session]; !isAdmitted || takenMs-sentMs > maxWaitMs {
			lateCount++
		}
	}
	v.summary = fmt.Sprintf("%d of %d joiners waited over %d ms", lateCount, joinerCount, maxWaitMs)
	for range max(0, lateCount-int(maxLateShare*float64(joinerCount))) {
		v.addViolation("%s", v.summary)
	}
	if joinerCount == 0 {
		v.addViolation("nobody asked to join")
	}
	return v
}
