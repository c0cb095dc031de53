package status

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/telemetry"
)

// A PoP's estimate returns to the reported capacity whenever no load tests it, and a new pop-agent starts without the
// measurements of its predecessor. So the absence of a measured fault proves a recovery only once steering has used the PoP.
const (
	// recoveryDuration covers a pop-agent's takeover of the headroom, and the arrival of enough viewers to show a fault again.
	recoveryDuration = 45 * time.Second
)

func (p *Pop) computeDeliveredRatio() float64 {
	return computeRemainingRatio(p.EstimatedCapacityKbps, cmp.Or(p.availableKbps, p.CapacityKbps))
}

// isEstimateIntact reports whether the estimate of pop is above criticalCapacityRatio while steering tests it.
func isEstimateIntact(cluster *Cluster, pop *Pop) bool {
	isNotPlanning := func(shard Shard) bool {
		return shard.Region == pop.Region && shard.viewerCount > 0 && cluster.Time.Sub(shard.TelemetryNewestAt) > telemetry.MaxAge.Duration()
	}
	return pop.HasCurrentReport() && !pop.IsDrained && pop.ViewerCount >= minActiveViewers &&
		pop.computeDeliveredRatio() >= criticalCapacityRatio && !slices.ContainsFunc(cluster.Shards, isNotPlanning)
}

// keepUnprovenFinding keeps the previous view's finding of kind about pop open and unconfirmed, if the present
// measurements neither confirm it nor prove a recovery. It reports whether it did.
func (d *diagnosis) keepUnprovenFinding(kind FindingKind, pop *Pop) bool {
	now := d.cluster.Time
	earlier := d.findOpenFinding(kind, pop.Name)
	index := slices.IndexFunc(d.findings, func(f Finding) bool { return f.Kind == kind && f.Subject == pop.Name })
	// Without viewers in the region, a fault affects nobody.
	isIdle := func(region Group) bool {
		return region.Name == pop.Region && region.Coverage.State == CoverageLive && region.ViewerCount < minActiveViewers
	}
	if earlier == nil || earlier.Severity == Notice || index >= 0 && d.findings[index].Severity != Notice ||
		pop.isRetired || slices.ContainsFunc(d.cluster.Regions, isIdle) {
		return false
	}
	kept := *earlier
	kept.UnconfirmedSince = cmp.Or(kept.UnconfirmedSince, now)
	recent := d.popTrends[pop.Name]
	kept.RecoveringSince = recent.unknownAt
	isEstablished := kept.UnconfirmedSince.Sub(kept.Since) >= MinVolatileDuration
	if pop.IsDrained || kind == kindPopUnderdelivers && isEstablished {
		kept.RecoveringSince = slices.MaxFunc([]time.Time{recent.unknownAt, recent.unprovenAt}, time.Time.Compare)
	}
	// A gap in the evidence is irrelevant if the finding was confirmed after it.
	if now.Sub(kept.RecoveringSince) >= recoveryDuration || kept.UnconfirmedSince.Sub(kept.RecoveringSince) > 2*nodestatus.Interval.Duration() {
		return false
	}
	kept.Members = slices.Clone(kept.Members)
	if index >= 0 {
		d.findings[index] = kept
	} else {
		d.findings = append(d.findings, kept)
	}
	return true
}
