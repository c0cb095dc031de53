package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/sliceutil"
)

// Viewers' measurements fault a healthy PoP too: for up to 20 s after a run of large segments, and until the fault of an ISP is
// diagnosed. So such a finding is at first only a suspicion, which blames no PoP.
const (
	// MinVolatileDuration is how long a measured fault of one PoP must last to be more than a brief congestion.
	MinVolatileDuration = 30 * time.Second
	// minCorrelatedDuration is that time for a fault of MinCorrelatedCount PoPs of one provider.
	minCorrelatedDuration = 6 * time.Second
	// minBlamingViewers is the audience that a PoP must have had for time alone to confirm its fault. One small ISP can be most of fewer.
	minBlamingViewers = 30
	// An outage is evident from minOutageCount failing requests, if they are outageFailingShare of all.
	minOutageCount     = 10
	outageFailingShare = 0.8
)

func (f *Finding) isMeasuredPopFault() bool {
	return (f.Kind == kindPopFailing || f.Kind == kindPopUnderdelivers) && !f.isMinor()
}

// isMinor reports whether f is a notice that is not the possible start of a worse finding.
func (f *Finding) isMinor() bool { return f.Severity == Notice && !f.IsSuspected }

// isFaultEvident reports whether the evidence excludes other causes for what the viewers of pop have measured lately.
func (d *diagnosis) isFaultEvident(pop *Pop, kind FindingKind, recent trend) bool {
	now := d.cluster.Time
	wasEvident := slices.ContainsFunc(d.earlierFindings, func(f Finding) bool {
		return f.Subject == pop.Name && f.isMeasuredPopFault() && !f.IsSuspected && isContinued(f.ResolvedAt, now)
	})
	correlatedCount := sliceutil.CountMatches(d.cluster.Pops, func(other Pop) bool {
		return other.Provider == pop.Provider && now.Sub(d.popTrends[other.Name].suspectedAt) < minCorrelatedDuration
	})
	isOutage := pop.failingCount >= max(minOutageCount, outageFailingShare*(pop.failingCount+pop.progressCount))
	duration := now.Sub(recent.suspectedSince)
	isCorrelated := correlatedCount >= MinCorrelatedCount && duration >= minCorrelatedDuration && !d.links.hasWideTrouble(now, pop.Provider)
	hasLasted := recent.suspectedViewerCount >= minBlamingViewers && duration >= MinVolatileDuration
	// The estimate leaves out the load of missing viewers.
	isUndercounted := kind == kindPopUnderdelivers && pop.computeDeliveredRatio() >= criticalCapacityRatio*(1-pop.missingShare)
	return wasEvident || isOutage || isStalling(pop.Audience) || (isCorrelated || hasLasted) && !isUndercounted
}

// checkSuspicion lowers finding, which is about pop, to a suspicion unless its fault is evident.
func (d *diagnosis) checkSuspicion(pop *Pop, finding *Finding) {
	now, recent := d.cluster.Time, d.popTrends[pop.Name]
	if now.Sub(recent.suspectedAt) > minCorrelatedDuration {
		recent.suspectedSince, recent.suspectedViewerCount = cmp.Or(finding.Members[0].Since, now), 0
	}
	recent.suspectedAt = now
	recent.suspectedViewerCount = max(recent.suspectedViewerCount, recent.viewerCount, float64(pop.ViewerCount))
	d.popTrends[pop.Name] = recent
	if !d.isFaultEvident(pop, finding.Kind, recent) {
		finding.Severity, finding.IsSuspected, finding.magnitude = Notice, true, 0
		finding.Text += fmt.Sprintf(", by the measurements of %.0f viewers for %.0f s; the cause is not known yet", recent.suspectedViewerCount, now.Sub(recent.suspectedSince).Seconds())
	}
}
