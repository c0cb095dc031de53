//go:build extended

package promises

import (
	"fmt"
	"math"
	"net/http"
	"slices"
)

// arrival is a session's first download from a PoP, or its first after idleTimeoutMs.
type arrival struct {
	download
	// kbps is the highest nominal bitrate that the session downloaded there in its first admissionWindowMs.
	kbps         int64
	isResumption bool
}

type sessionAtPop struct {
	session uint64
	pop     int
}

// listArrivals returns, for each PoP and in order of time, the arrivals that the headroom promise covers. Those are all
// at a PoP with a gate, and the directed ones and those of module players at any other.
func listArrivals(r *record) [][]*arrival {
	arrivals := make([][]*arrival, len(pops))
	servedMs := map[sessionAtPop]int64{}
	latest := map[sessionAtPop]*arrival{}
	for _, d := range r.Downloads {
		if d.Status != http.StatusOK {
			continue
		}
		key := sessionAtPop{d.Session, d.Pop}
		previousMs, isKnown := servedMs[key]
		servedMs[key] = d.ServedMs
		if !isKnown || d.RequestedMs-previousMs > idleTimeoutMs {
			latest[key] = &arrival{download: d, isResumption: isKnown}
			if r.isGated(d.Pop) || !d.IsUndirected {
				arrivals[d.Pop] = append(arrivals[d.Pop], latest[key])
			}
		}
		if a := latest[key]; d.Rung != noRung && d.ServedMs < a.ServedMs+admissionWindowMs {
			a.kbps = max(a.kbps, int64(ladderKbps[d.Rung]))
		}
	}
	return arrivals
}

// listLimits returns the limits of the admission window that starts at each millisecond. An offer covers the starts
// from its effective time until it expires or a later one takes effect. Without an acknowledgement, it may have applied
// from its sending. A start that no offer covers has the limit 0.
func listLimits(r *record, pop int) []offer {
	if r.isDeclared(pop) {
		return slices.Repeat([]offer{{Headroom: r.DeclaredHeadroom, HeadroomKbps: math.MaxInt64}}, int(r.EndMs))
	}
	limits := make([]offer, r.EndMs)
	replacedMs := r.EndMs
	for _, o := range slices.Backward(r.Offers) {
		if o.Pop != pop {
			continue
		}
		startMs := o.TimeMs
		endMs := min(replacedMs, o.TimeMs+offerLifetimeMs)
		if o.EffectiveMs != noTime {
			startMs = max(0, o.EffectiveMs)
			replacedMs = min(replacedMs, startMs)
		}
		for timeMs := startMs; timeMs < endMs; timeMs++ {
			limits[timeMs].Headroom = max(limits[timeMs].Headroom, o.Headroom)
			limits[timeMs].HeadroomKbps = max(limits[timeMs].HeadroomKbps, o.HeadroomKbps)
		}
	}
	return limits
}

// checkArrivals checks the number and the bitrate of the arrivals in the window that starts at each millisecond.
func checkArrivals(r *record) (v verdict) {
	// minFullestShare is the use of some window's headroom below which the workload has not tested the promise.
	const minFullestShare = 0.7
	var arrivalCount, resumptionCount, undirectedCount int
	var highestShare, highestKbpsShare float64
	for pop, arrivals := range listArrivals(r) {
		var first, end int
		var kbps int64
		for index, limit := range listLimits(r, pop) {
			startMs := int64(index)
			for ; end < len(arrivals) && arrivals[end].ServedMs < startMs+admissionWindowMs; end++ {
				kbps += arrivals[end].kbps
			}
			for ; first < end && arrivals[first].ServedMs < startMs; first++ {
				kbps -= arrivals[first].kbps
			}
			count := int64(end - first)
			if count > limit.Headroom || kbps > limit.HeadroomKbps {
				v.addViolation("%s got %d arrivals with %d kbit/s in the window from %d ms, with a headroom of %d and %d kbit/s; the last is %+v",
					pops[pop].Name, count, kbps, startMs, limit.Headroom, limit.HeadroomKbps, *arrivals[end-1])
			}
			highestShare = max(highestShare, float64(count)/float64(max(1, limit.Headroom)))
			highestKbpsShare = max(highestKbpsShare, float64(kbps)/float64(max(1, limit.HeadroomKbps)))
		}
		arrivalCount += len(arrivals)
		resumptionCount += countMatches(arrivals, func(a *arrival) bool { return a.isResumption })
		undirectedCount += countMatches(arrivals, func(a *arrival) bool { return a.IsUndirected })
	}
	if max(highestShare, highestKbpsShare) < minFullestShare {
		v.addViolation("no window used %g of its headroom, so the headroom did not bind", minFullestShare)
	}
	pushedCount := countMatches(r.Exchanges, func(e exchange) bool { return e.IsPushed })
	v.summary = fmt.Sprintf("%d arrivals, of which %d resumptions and %d undirected; %d pushes; the fullest window used %.2f of its number and %.2f of its bitrate (limits %g to 1)",
		arrivalCount, resumptionCount, undirectedCount, pushedCount, highestShare, highestKbpsShare, minFullestShare)
	return v
}

// newDownloadPricer returns a function that gives the dollars of a download. A new price applies from its acknowledgement.
func newDownloadPricer(r *record) func(download) float64 {
	repricing := write{}
	if index := slices.IndexFunc(r.Writes, func(w write) bool { return w.RepricedProvider != "" && w.Version != 0 }); index >= 0 {
		repricing = r.Writes[index]
	}
	return func(d download) float64 {
		if pops[d.Pop].Provider == repricing.RepricedProvider && d.ServedMs >= repricing.ReplyMs {
			return priceFactor * computeDollars(d.Pop, d.BilledBits)
		}
		return computeDollars(d.Pop, d.BilledBits)
	}
}

// computeDownloadBills returns what the PoPs bill in each window.
func computeDownloadBills(r *record) []float64 {
	dollars := make([]float64, r.EndMs/r.WindowMs+1)
	computeCost := newDownloadPricer(r)
	for _, d := range r.Downloads {
		dollars[d.ServedMs/r.WindowMs] += computeCost(d)
	}
	return dollars
}

// checkGates requires that a gate refuses no session that plays on, and that it holds the sessions of limitedCohort,
// which ask for more, to the rendition and the bytes of limitedRung.
func checkGates(r *record) (v verdict) {
	// The bucket refills no faster than the peak bitrate, and holds the buffer or three segments. A response that this
	// process reads late adds up to replyTimeoutMs.
	limitKbps := int64(math.Ceil(float64(computeBandwidthKbps(limitedRung)) * (1 + overheadRatio)))
	capacityBits := limitKbps * (max(maxBufferMs, 3*segmentMs) + replyTimeoutMs)
	type usage struct{ servedMs, debtBits int64 }
	usages := map[sessionAtPop]usage{}
	var requestCount, refusalCount, limitedCount int
	var highestDebtBits int64
	for _, d := range r.Downloads {
		if !r.isGated(d.Pop) || d.Status == http.StatusBadGateway {
			continue
		}
		requestCount++
		key := sessionAtPop{d.Session, d.Pop}
		used, isKnown := usages[key]
		wasKilled := slices.ContainsFunc(r.GateKills, func(k gateKill) bool {
			return k.Pop == d.Pop && k.TimeMs >= used.servedMs-replyTimeoutMs && k.TimeMs <= d.ServedMs
		})
		if d.Status != http.StatusOK {
			refusalCount++
			if isKnown && !wasKilled && d.RequestedMs-used.servedMs < idleTimeoutMs/2 {
				v.addViolation("the gate refused %+v, although it served the session at %d ms", d, used.servedMs)
			}
			continue
		}
		if wasKilled {
			used.debtBits = 0
		}
		used.debtBits = max(0, used.debtBits-limitKbps*(d.ServedMs-used.servedMs)) + d.BilledBits
		used.servedMs = d.ServedMs
		usages[key] = used
		if d.Cohort != limitedCohort {
			continue
		}
		limitedCount++
		highestDebtBits = max(highestDebtBits, used.debtBits)
		if d.Rung > limitedRung || used.debtBits > capacityBits {
			v.addViolation("the gate served %+v, %d bits ahead of the rate of rung %d", d, used.debtBits, limitedRung)
		}
	}
	v.summary = fmt.Sprintf("%d requests, %d refused; %d under the limit, which were up to %d ms ahead of its rate (limit %d)",
		requestCount, refusalCount, limitedCount, highestDebtBits/limitKbps, capacityBits/limitKbps)
	return v
}

func countMatches[T any](items []T, isMatch func(T) bool) (count int) {
	for _, item := range items {
		if isMatch(item) {
			count++
		}
	}
	return count
}
