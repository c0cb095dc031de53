package metrics

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/numeric"
)

// NewClusterCollector exports a ledger's view of the deployment. Every ledger exports the same series, except
// that it omits the figures that are not current.
func NewClusterCollector(getCluster func() *status.Cluster) prometheus.Collector {
	return Collector(func(w Writer) {
		cluster := getCluster()
		writeCoverage(w, "audience", cluster.Time, cluster.Audience.Coverage)
		writeCoverage(w, "budget", cluster.Time, cluster.Budget.Coverage)
		if cluster.Audience.Coverage.IsCurrent() {
			w.WriteGauge("waiting_joiners", "Joiners that have no path yet.", float64(cluster.WaitingCount))
		}
		if !cluster.MayBeSuperseded {
			w.WriteGauge("overrides", "Active overrides.", float64(len(cluster.Overrides)))
			writeBudget(w, cluster.Budget)
		}
		writeFindings(w, cluster.Findings)
		for _, region := range cluster.Regions {
			labeled := w.withLabels(prometheus.Labels{"region": region.Name})
			writeCoverage(labeled, "region", cluster.Time, region.Coverage)
			writeAudience(labeled, "region", region.Audience)
		}
		for _, channel := range cluster.Channels {
			writeAudience(w.withLabels(prometheus.Labels{"channel": channel.Name}), "channel", channel.Audience)
		}
		for _, pop := range cluster.Pops {
			writePop(w.withLabels(prometheus.Labels{"pop": pop.Name, "provider": pop.Provider}), pop)
		}
		for _, node := range cluster.Nodes {
			w.withLabels(prometheus.Labels{"node": node.Name, "role": string(node.Role)}).
				WriteFlag("node_silent", "Whether the ledger has had no status from the node for 4 s.", node.IsSilent)
		}
		for _, shard := range cluster.Shards {
			if !shard.Coverage.IsCurrent() {
				continue
			}
			labeled := w.withLabels(prometheus.Labels{"shard": strconv.Itoa(shard.ID), "region": shard.Region})
			labeled.WriteFlag("shard_has_leader", "Whether a controller leads the shard.", shard.Leader != "")
			labeled.WriteGauge("shard_current_replicas", "Replicas that are live and have the newest batches.", float64(len(shard.CurrentReplicas)))
		}
	})
}

func writeCoverage(w Writer, prefix string, now time.Time, coverage status.Coverage) {
	w.WriteGauge(prefix+"_coverage_ratio", "The share of the figures' sources that report.", numeric.DivideOrZero(int64(coverage.ReportingCount), int64(coverage.SourceCount)))
	if !coverage.AsOf.IsZero() {
		w.WriteGauge(prefix+"_age_seconds", "The age of the figures, or of the last ones if they are unknown.", now.Sub(coverage.AsOf).Seconds())
	}
}

func writeBudget(w Writer, budget status.Budget) {
	w.WriteGauge("budget_cap_dollars", "The configured cap of the current window.", budget.CapDollars)
	w.WriteGauge("budget_target_dollars", "The spend that pacing aims at.", budget.TargetDollars)
	if !budget.Coverage.IsCurrent() {
		return
	}
	w.WriteGauge("budget_spent_dollars", "The spend of the current window.", budget.SpentDollars)
	w.WriteGauge("budget_committed_dollars", "The spend so far, plus the shards' slices and the audience's floors and manifests.", budget.CommittedDollars)
	w.WriteGauge("budget_forecast_dollars", "The expected spend at the window's end.", budget.ForecastDollars)
	w.WriteGauge("budget_enforced_viewers", "The viewers that a module or a gate limits.", float64(budget.EnforcedViewerCount))
	w.WriteGauge("budget_manifest_viewers", "The viewers that only their manifests limit.", float64(budget.ManifestViewerCount))
}

func writeFindings(w Writer, findings []status.Finding) {
	countByKind := map[status.FindingKind]float64{}
	for _, finding := range findings {
		if finding.ResolvedAt.IsZero() && finding.UnconfirmedSince.IsZero() {
			countByKind[finding.Kind]++
		}
	}
	for _, kind := range status.FindingKinds {
		w.withLabels(prometheus.Labels{"kind": string(kind)}).WriteGauge("findings", "Open findings that current data confirms.", countByKind[kind])
	}
}

func writeAudience(w Writer, prefix string, audience status.Audience) {
	if !audience.Coverage.IsCurrent() {
		return
	}
	w.WriteGauge(prefix+"_viewers", "Viewers that have a path.", float64(audience.ViewerCount))
	w.WriteGauge(prefix+"_stalled_viewers", "Viewers whose last report was a stall.", float64(audience.StalledCount))
	w.WriteGauge(prefix+"_unmeasured_ratio", "The share of viewers whose measurements are missing or late.", audience.UnmeasuredShare)
	if audience.MeanBitrateKbps > 0 {
		w.WriteGauge(prefix+"_mean_bitrate_bytes_per_second", "The mean bitrate of the playing viewers.", convertKbps(audience.MeanBitrateKbps))
	}
}

func writePop(w Writer, pop status.Pop) {
	writeAudience(w, "pop", pop.Audience)
	if pop.Health == status.PopUnknown {
		return
	}
	w.WriteFlag("pop_impaired", "Whether the PoP is degraded or silent, and not drained.",
		!pop.IsDrained && (pop.Health == status.PopDegraded || pop.Health == status.PopSilent))
	if !pop.HasCurrentReport() {
		return
	}
	w.WriteGauge("pop_capacity_bytes_per_second", "The capacity that the PoP reports.", convertKbps(pop.CapacityKbps))
	w.WriteGauge("pop_estimated_capacity_bytes_per_second", "The capacity that the viewers' measurements imply.", convertKbps(pop.EstimatedCapacityKbps))
	if pop.LoadKbps != nil {
		w.WriteGauge("pop_load_bytes_per_second", "The load that the PoP reports.", convertKbps(*pop.LoadKbps))
	}
	w.WriteGauge("pop_headroom_viewers", "The new viewers that the PoP accepts in 10 s.", float64(pop.Headroom))
}
