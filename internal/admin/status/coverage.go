package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// CoverageState says how far figures describe the present.
type CoverageState string

// The states of coverage.
const (
	// CoverageLive figures are at most nodestatus.MaxAge old, and include every source.
	CoverageLive CoverageState = "live"
	// CoveragePartial figures are as recent, but lack a source.
	CoveragePartial CoverageState = "partial"
	// CoverageStale figures are the last known ones.
	CoverageStale CoverageState = "stale"
	// CoverageUnknown figures have no value. They are 0 in Go, and absent from JSON.
	CoverageUnknown CoverageState = "unknown"
)

// Coverage is the age and completeness of a group of figures. Check it before using one of them.
type Coverage struct {
	State          CoverageState `json:"state" enum:"live,partial,stale,unknown" doc:"Unknown figures are omitted, and stale ones are those of as_of."`
	AsOf           time.Time     `json:"as_of,omitzero" doc:"The time of the oldest data in the figures or, if they are unknown, of the last data."`
	ReportingCount int           `json:"reporting_count" doc:"The number of sources with a complete status of the last 4 s."`
	SourceCount    int           `json:"source_count" doc:"The number of nodes on which the figures depend."`
}

// IsCurrent reports whether the figures describe the present, if only in part.
func (c Coverage) IsCurrent() bool { return c.State == CoverageLive || c.State == CoveragePartial }

// NewCoverage returns the coverage of a sum to which reportingCount of sourceCount nodes have contributed.
func NewCoverage(asOf time.Time, reportingCount, sourceCount int) Coverage {
	coverage := Coverage{CoveragePartial, asOf, reportingCount, sourceCount}
	switch reportingCount {
	case sourceCount:
		coverage.State = CoverageLive
	case 0:
		coverage.State = CoverageUnknown
	}
	return coverage
}

// measureCoverage returns the coverage of a sum over the statuses of sources.
func (s *Snapshot) measureCoverage(sources []topology.NodeID) Coverage {
	var liveTimes []int64
	var newestTime int64
	var startingCount int
	for _, id := range sources {
		newestTime = max(newestTime, s.Statuses[id].GetCreatedAtMs())
		if live := s.getLiveStatus(id); live != nil && !live.GetEdge().GetIsRecounting() {
			liveTimes = append(liveTimes, live.CreatedAtMs)
			if live.GetEdge().GetIsStarting() {
				startingCount++
			}
		}
	}
	if len(liveTimes) == 0 {
		return NewCoverage(toTime(newestTime), 0, len(sources))
	}
	coverage := NewCoverage(toTime(slices.Min(liveTimes)), len(liveTimes), len(sources))
	if startingCount > 0 {
		coverage.State, coverage.ReportingCount = CoveragePartial, len(liveTimes)-startingCount
	}
	return coverage
}

// addCoverage sets every Coverage of cluster.
func (s *Snapshot) addCoverage(cluster *Cluster) {
	t := s.Settings.Topology
	cluster.Audience.Coverage = s.measureCoverage(t.ListNodes(config.RoleEdge))
	for index := range cluster.ISPAudiences {
		cluster.ISPAudiences[index].Coverage = cluster.Audience.Coverage
	}
	cluster.Budget.Coverage = s.measureSpendCoverage(topology.NodeID(cluster.Budget.Leader))
	edgesByPop := make([][]topology.NodeID, len(t.Pops))
	for id, region := range t.Regions {
		cluster.Regions[id].Coverage = s.measureCoverage(region.Edges)
		for _, pop := range region.Pops {
			edgesByPop[pop] = append(edgesByPop[pop], region.Edges...)
		}
	}
	for id, edges := range edgesByPop {
		slices.Sort(edges)
		cluster.Pops[id].Coverage = s.measureCoverage(slices.Compact(edges))
	}
	for id, configured := range t.Shards {
		cluster.Shards[id].Coverage = s.measureShardCoverage(configured.Replicas, cluster.Shards[id].Leader != "")
	}
}

// measureSpendCoverage dates the spend by the ledger's last round. Without any meter or edge, the ledger has only a bound.
func (s *Snapshot) measureSpendCoverage(leader topology.NodeID) Coverage {
	t := s.Settings.Topology
	coverage := s.measureCoverage(slices.Concat(t.ListNodes(config.RoleEdge), t.ListNodes(config.RolePopAgent)))
	if s.MayBeSuperseded {
		coverage.State = CoverageUnknown
		return coverage
	}
	ledger := s.Statuses[cmp.Or(leader, s.Self)].GetLedger()
	roundAt := clock.Millis(ledger.GetRoundAtMs())
	window := s.findBudgetWindow(leader)
	isStale := leader == "" || ledger.GetAwaitsFirstRound() || s.Now-roundAt > nodestatus.MaxAge
	switch {
	case roundAt == 0 || topology.BudgetWindow(ledger.GetWindow()) != window || isStale && t.Windows.WindowAt(roundAt) != window:
		coverage.State = CoverageUnknown
	case isStale:
		coverage.State = CoverageStale
	case coverage.State == CoverageUnknown:
		coverage.State = CoveragePartial
	}
	coverage.AsOf = toTime(int64(roundAt))
	return coverage
}

// measureShardCoverage distinguishes a shard without a leader from one whose leader is merely unreachable. The replicas
// of the first report that they are not ready.
func (s *Snapshot) measureShardCoverage(replicas []topology.NodeID, hasReportingLeader bool) Coverage {
	coverage := s.measureCoverage(replicas)
	isUnready := func(id topology.NodeID) bool { return s.getLiveStatus(id).GetUnreadyReason() != "" }
	if coverage.State == CoveragePartial && !hasReportingLeader && !slices.ContainsFunc(replicas, isUnready) {
		coverage.State = CoverageUnknown
	}
	return coverage
}

// HasCurrentReport reports whether the capacity, load, headroom and level of the PoP describe the present.
func (p *Pop) HasCurrentReport() bool { return p.Health == PopHealthy || p.Health == PopDegraded }

// evidence is a part of the view on which findings rest.
type evidence int

const (
	evidenceNone evidence = iota
	evidenceAudience
	evidencePops
	evidenceShards
	evidenceSpend
)

var evidenceByKind = map[FindingKind]evidence{
	kindStalls: evidenceAudience, kindJoinersWaiting: evidenceAudience, kindTelemetryLost: evidenceAudience, KindJoinsRejected: evidenceAudience,
	kindPopSilent: evidencePops, kindPopFailing: evidencePops, kindPopCapacityLost: evidencePops, kindPopUnderdelivers: evidencePops,
	kindPeering: evidenceShards, kindLastMile: evidenceShards, kindISPSlow: evidenceShards, kindShardLeaderless: evidenceShards, kindHalted: evidenceShards,
	kindTelemetryStale: evidenceShards, kindBudgetUnconfirmed: evidenceShards,
	kindPopReportsUnusable: evidencePops, kindMeterDoubtful: evidenceSpend, kindCapPending: evidenceSpend,
	kindCapExceeded: evidenceSpend, kindCapLimitsBitrate: evidenceSpend, kindUncontrolledSpend: evidenceSpend,
}

// listUnknown names the parts of cluster whose present state is unknown.
func listUnknown(cluster *Cluster) map[evidence][]string {
	unknown := map[evidence][]string{}
	for _, region := range cluster.Regions {
		if !region.Coverage.IsCurrent() {
			unknown[evidenceAudience] = append(unknown[evidenceAudience], region.Name)
		}
	}
	for _, pop := range cluster.Pops {
		if pop.Health == PopUnknown && !pop.IsDrained {
			unknown[evidencePops] = append(unknown[evidencePops], pop.Name)
		}
	}
	for _, shard := range cluster.Shards {
		if !shard.Coverage.IsCurrent() {
			unknown[evidenceShards] = append(unknown[evidenceShards], fmt.Sprintf("%d (%s)", shard.ID, shard.Region))
		}
	}
	if !cluster.Budget.Coverage.IsCurrent() {
		unknown[evidenceSpend] = []string{"the ledger has settled nothing recently"}
	}
	return unknown
}

// hasLostEvidence reports whether the sources of the open finding f, or of its member with name, have stopped reporting
// since f was last observed. unknown is the result of listUnknown.
func (f *Finding) hasLostEvidence(cluster *Cluster, unknown map[evidence][]string, name string) bool {
	source := evidenceByKind[f.Kind]
	if index := slices.IndexFunc(cluster.Pops, func(pop Pop) bool { return pop.Name == name }); source == evidencePops && index >= 0 {
		return cluster.Pops[index].Health == PopUnknown && !cluster.Pops[index].isRetired
	}
	return slices.ContainsFunc(unknown[source], func(part string) bool { return !slices.Contains(f.unknownNames, part) })
}

// checkCoverage reports what is unknown, so that a view without data never looks healthy.
func (d *diagnosis) checkCoverage() {
	unknown := listUnknown(d.cluster)
	if d.MayBeSuperseded {
		d.add(Critical, kindStatusUnknown, "settings",
			"No edge, aggregator or pop-agent reports to this ledger or its peers, so others may have superseded them, and the settings in force are unknown")
	}
	d.addForAll(Critical, kindStatusUnknown, "audience", "No edge reports for these regions, so their audience is unknown", unknown[evidenceAudience])
	d.addForAll(Critical, kindStatusUnknown, "pops", "No current data of these PoPs comes from a pop-agent, so their state is unknown", unknown[evidencePops])
	d.addForAll(Critical, kindStatusUnknown, "shards", "Controllers of these shards do not report, so their state is unknown", unknown[evidenceShards])
	d.addForAll(Critical, kindStatusUnknown, "spend", "The current spend is unknown", unknown[evidenceSpend])
}
