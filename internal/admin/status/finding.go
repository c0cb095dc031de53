package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// highStallRatio and minStalledCount together mark a group as stalling.
	highStallRatio  = 0.01
	minStalledCount = 10
	// minUnmeasuredCount leaves out regions too small for their share to mean much.
	minUnmeasuredCount = 50
	// highUnmeasuredShare of a region's viewers miss two measurements in a row if 22% of all are lost.
	highUnmeasuredShare = 0.05
	// highUncontrolledShare is the share of the cap from which spend that no directive limits is a risk to it.
	highUncontrolledShare = 0.8
)

// Severity orders findings.
type Severity string

// The severities.
const (
	Critical Severity = "critical"
	Warning  Severity = "warning"
	Notice   Severity = "notice"
)

var severityRanks = map[Severity]int{Critical: 0, Warning: 1, Notice: 2}

// FindingKind classifies findings. docs/runbook.md has an entry for each.
type FindingKind string

const (
	kindPopSilent            FindingKind = "pop_silent"
	kindPopReportsUnusable   FindingKind = "pop_reports_unusable"
	kindMeterDoubtful        FindingKind = "meter_doubtful"
	kindPopFailing           FindingKind = "pop_failing"
	kindPeering              FindingKind = "peering"
	kindLastMile             FindingKind = "last_mile"
	kindSettingsAhead        FindingKind = "settings_ahead"
	kindPopCapacityLost      FindingKind = "pop_capacity_lost"
	kindPopUnderdelivers     FindingKind = "pop_underdelivers"
	kindLedgerLeaderless     FindingKind = "ledger_leaderless"
	kindHalted               FindingKind = "halted"
	kindCapPending           FindingKind = "cap_pending"
	kindCapExceeded          FindingKind = "cap_exceeded"
	kindUncontrolledSpend    FindingKind = "uncontrolled_spend"
	kindFrozen               FindingKind = "frozen"
	kindShardLeaderless      FindingKind = "shard_leaderless"
	kindTelemetryStale       FindingKind = "telemetry_stale"
	kindTelemetryLost        FindingKind = "telemetry_lost"
	kindStandbyMissing       FindingKind = "standby_missing"
	kindBudgetUnconfirmed    FindingKind = "budget_unconfirmed"
	kindShardUnderReplicated FindingKind = "shard_under_replicated"
	kindNodeUnready          FindingKind = "node_unready"
	kindFilesNotLoaded       FindingKind = "files_not_loaded"
	kindNodeSilent           FindingKind = "node_silent"
	kindSettingsOutdated     FindingKind = "settings_outdated"
	kindStatusUnknown        FindingKind = "status_unknown"
	kindStalls               FindingKind = "stalls"
	kindJoinersWaiting       FindingKind = "joiners_waiting"
)

// FindingKinds lists every FindingKind.
var FindingKinds = []FindingKind{
	kindPopFailing, kindPeering, kindLastMile, kindSettingsAhead, kindDiskSlow, kindDiskFilling,
	kindPopSilent, kindPopCapacityLost, kindPopUnderdelivers, kindLedgerLeaderless, kindHalted,
	kindCapPending, kindCapExceeded, kindUncontrolledSpend, kindFrozen, kindShardLeaderless, kindTelemetryStale, kindBudgetUnconfirmed,
	kindShardUnderReplicated, kindNodeUnready, kindFilesNotLoaded, kindNodeSilent, kindSettingsOutdated, kindStalls,
	kindPopReportsUnusable, kindMeterDoubtful, kindNodeRestarting, KindJoinsRejected, KindCertificateExpiring,
	kindJoinersWaiting, kindTelemetryLost, kindStandbyMissing, kindStatusUnknown,
}

// Finding is something that an operator should know.
type Finding struct {
	Kind             FindingKind `json:"kind"`
	Severity         Severity    `json:"severity" enum:"critical,warning,notice"`
	Subject          string      `json:"subject" doc:"The PoP, provider, region, node or cohorts concerned; may be empty."`
	Text             string      `json:"text"`
	Since            time.Time   `json:"since"`
	ResolvedAt       time.Time   `json:"resolved_at,omitzero"`
	UnconfirmedSince time.Time   `json:"unconfirmed_since,omitzero" doc:"Present if the finding stays open because its sources stopped reporting."`
	Members          []Member    `json:"members,omitempty" doc:"All that the finding is or was about, each with its own times."`

	// unknownCount is the number of unknown parts of the finding's evidence when it was last observed.
	unknownCount int
	// magnitude compares observations of one finding; higher is worse. A resolved finding shows worstText.
	magnitude float64
	worstText string
	// headline describes any number of members, without names or figures.
	headline string
	// restoredAt is set if this monitor has not observed the finding itself.
	restoredAt time.Time
}

func (f *Finding) setMembers(headline string, members ...Member) {
	f.headline = headline
	f.Members = members
}

type diagnosis struct {
	*Snapshot
	cluster  *Cluster
	findings []Finding
	// earlierFindings are those of the previous view.
	earlierFindings []Finding
	links           linkTracker

	popTrends, regionTrends trends
}

// diagnose returns the open findings, causes before symptoms, and marks the degraded PoPs of cluster.
func (m *Monitor) diagnose(snapshot *Snapshot, cluster *Cluster) []Finding {
	m.updateTrends(cluster)
	d := diagnosis{Snapshot: snapshot, cluster: cluster, earlierFindings: m.findings, links: m.links, popTrends: m.popTrends, regionTrends: m.regionTrends}
	d.checkCoverage()
	d.checkPops(snapshot.indexCapacityPeaks())
	d.checkISPs()
	m.links = d.links
	d.checkAdverts()
	d.checkMeters()
	d.checkLedger()
	d.checkShards()
	d.checkTelemetry()
	d.checkNodes()
	d.checkRestarts(m.starts)
	d.checkLocalProblems()
	d.checkDisks()
	d.checkStandbys()
	d.checkAudience()
	d.checkJoiners()
	return d.findings
}

// isOpen reports whether the previous view had an open finding of kind about subject.
func (d *diagnosis) isOpen(kind FindingKind, subject string) bool {
	return slices.ContainsFunc(d.earlierFindings, func(f Finding) bool { return f.Kind == kind && f.Subject == subject && f.ResolvedAt.IsZero() })
}

func (d *diagnosis) add(severity Severity, kind FindingKind, subject, format string, arguments ...any) {
	d.addWithMagnitude(0, severity, kind, subject, format, arguments...)
}

// addWithMagnitude returns the new finding, which is valid until the next one is added.
func (d *diagnosis) addWithMagnitude(magnitude float64, severity Severity, kind FindingKind, subject, format string, arguments ...any) *Finding {
	text := fmt.Sprintf(format, arguments...)
	d.findings = append(d.findings, Finding{Kind: kind, Severity: severity, Subject: subject, Text: text, magnitude: magnitude, worstText: text})
	return &d.findings[len(d.findings)-1]
}

// addForAll adds one finding about all names, if there are any.
func (d *diagnosis) addForAll(severity Severity, kind FindingKind, subject, headline string, names []string) {
	var members []Member
	for _, name := range names {
		members = append(members, Member{Name: name})
	}
	d.addForMembers(severity, kind, subject, headline, members)
}

// addForMembers adds one finding about all members, if there are any.
func (d *diagnosis) addForMembers(severity Severity, kind FindingKind, subject, headline string, members []Member) {
	d.addWithLabels(float64(len(members)), severity, kind, subject, headline, members, listNames(members))
}

// addWithLabels is like addForMembers, but its text lists labels, which add a figure to each member's name.
func (d *diagnosis) addWithLabels(magnitude float64, severity Severity, kind FindingKind, subject, headline string, members []Member, labels []string) {
	if len(members) > 0 {
		d.addWithMagnitude(magnitude, severity, kind, subject, "%s: %s", headline, config.FormatNames(labels)).setMembers(headline, members...)
	}
}

// FormatDollars shows cents, and two more digits for an amount below a dollar.
func FormatDollars(dollars float64) string {
	if dollars > 0 && dollars < 1 {
		return fmt.Sprintf("$%.4f", dollars)
	}
	return fmt.Sprintf("$%.2f", dollars)
}

func isStalling(audience Audience) bool {
	return audience.StalledCount >= minStalledCount && audience.StallRatio >= highStallRatio
}

func (d *diagnosis) checkLedger() {
	budget := d.cluster.Budget
	if budget.Leader == "" {
		d.add(Critical, kindLedgerLeaderless, "", "The ledger has no leader: no ceiling rises, and settings cannot change")
	}
	for _, id := range d.Settings.Topology.ListNodes(config.RoleLedger) {
		if reason := d.getLiveStatus(id).GetLedger().GetHaltReason(); reason != "" {
			d.add(Critical, kindHalted, "ledger", "The ledger has halted: %s", reason)
			break
		}
	}
	if budget.IsCapPending {
		d.add(Warning, kindCapPending, "", "The cap of %s is pending: %s is spent or committed; the lowest possible cap is %s",
			FormatDollars(budget.CapDollars), FormatDollars(budget.CommittedDollars), FormatDollars(budget.LowestCapDollars))
	}
	d.checkExcessSpend()
	d.checkUncontrolledSpend()
	if freeze := d.cluster.Freeze; freeze.IsFrozen {
		d.add(Warning, kindFrozen, "", "Steering is frozen by %s: %s", freeze.Author, freeze.Reason)
	}
}

func (d *diagnosis) checkExcessSpend() {
	budget := d.cluster.Budget
	ledger := d.getLiveStatus(topology.NodeID(budget.Leader)).GetLedger()
	switch {
	case ledger.GetExcessMicros() > 0:
		d.add(Critical, kindCapExceeded, "", "The cap of this or the previous window was exceeded by %s, by players that escape every limit",
			FormatDollars(money.Micros(ledger.ExcessMicros).Dollars()))
	case ledger.GetUncontrolledMicros() > 0 && budget.ForecastDollars > budget.CapDollars && !budget.IsCapPending:
		d.add(Critical, kindCapExceeded, "", "The cap of %s will be exceeded: players that escape every limit bring the forecast to %s",
			FormatDollars(budget.CapDollars), FormatDollars(budget.ForecastDollars))
	}
}

func (d *diagnosis) checkUncontrolledSpend() {
	budget := d.cluster.Budget
	dollars := money.Micros(d.getLiveStatus(topology.NodeID(budget.Leader)).GetLedger().GetUncontrolledMicros()).Dollars()
	if share := numeric.DivideOrZero(dollars, budget.CapDollars); share >= highUncontrolledShare {
		d.addWithMagnitude(share, Critical, kindUncontrolledSpend, "",
			"Sessions that take no directive spend at %.0f%% of the cap's rate, and steer cannot lower that", 100*share)
	}
}

func (d *diagnosis) checkShards() {
	var leaderless, stale, unconfirmed, underReplicated []string
	for _, shard := range d.cluster.Shards {
		name := fmt.Sprintf("%d (%s)", shard.ID, shard.Region)
		switch {
		case shard.HaltReason != "":
			d.add(Critical, kindHalted, name, "Shard %s has halted: %s", name, shard.HaltReason)
		case !shard.Coverage.IsCurrent():
		case shard.Leader == "":
			leaderless = append(leaderless, name)
		case shard.viewerCount > 0 && !d.regionTrends[shard.Region].isSurging && d.cluster.Time.Sub(shard.TelemetryNewestAt) > telemetry.MaxAge.Duration():
			stale = append(stale, name)
		case !shard.IsBudgetConfirmed:
			unconfirmed = append(unconfirmed, name)
		case slices.ContainsFunc(shard.Replicas, func(replica string) bool { return !slices.Contains(shard.CurrentReplicas, replica) }):
			underReplicated = append(underReplicated, name)
		}
	}
	d.addForAll(Critical, kindShardLeaderless, "", "Shards have no leader, and their cohorts hold the last decision", leaderless)
	d.addForAll(Warning, kindTelemetryStale, "", "Shards have no fresh telemetry, and raise no cost", stale)
	d.addForAll(Warning, kindBudgetUnconfirmed, "", "Shards cannot confirm their budget, and raise no cost", unconfirmed)
	d.addForAll(Notice, kindShardUnderReplicated, "", "Shards have a replica that is down or catching up", underReplicated)
}

func (d *diagnosis) checkTelemetry() {
	regions := slices.DeleteFunc(slices.Clone(d.cluster.Regions), func(region Group) bool {
		return region.UnmeasuredShare < highUnmeasuredShare || region.UnmeasuredShare*float64(region.ViewerCount) < minUnmeasuredCount
	})
	slices.SortStableFunc(regions, func(a, b Group) int { return cmp.Compare(b.UnmeasuredShare, a.UnmeasuredShare) })
	var names []string
	for _, region := range regions {
		names = append(names, fmt.Sprintf("%.0f%% of %s", 100*region.UnmeasuredShare, region.Name))
	}
	d.addWithLabels(d.cluster.Audience.UnmeasuredShare, Warning, kindTelemetryLost, "",
		"Viewers' measurements are missing or late, so their stalls may go unseen", listRegionMembers(regions), names)
}

func listRegionMembers(regions []Group) (members []Member) {
	for _, region := range regions {
		members = append(members, Member{Name: region.Name, Region: region.Name})
	}
	return members
}

func (d *diagnosis) checkStandbys() {
	t := d.Settings.Topology
	var unassigned, unreported []string
	for id, pop := range t.Pops {
		switch view := &d.cluster.Pops[id]; {
		case view.IsDrained:
		case pop.StandbyAgent == "":
			unassigned = append(unassigned, pop.Name)
		case view.Health != PopSilent && d.getLiveStatus(pop.Agent) != nil &&
			slices.Contains(d.getLiveStatus(pop.StandbyAgent).GetUnreportedStandbyPops(), uint32(id)):
			unreported = append(unreported, pop.Name)
		}
	}
	d.addForAll(Notice, kindStandbyMissing, "standby_pops", config.NoStandbyWarning, unassigned)
	d.addForAll(Warning, kindStandbyMissing, "reports", "PoPs report to their pop-agent but not to its standby, which therefore cannot take over", unreported)
}

func (d *diagnosis) checkNodes() {
	var silent []Member
	var outdated, ahead []string
	for _, node := range d.cluster.Nodes {
		if loadErrors := d.getLiveStatus(topology.NodeID(node.Name)).GetLoadErrors(); len(loadErrors) > 0 {
			d.add(Warning, kindFilesNotLoaded, node.Name, "%s cannot load its %s", node.Name, strings.Join(loadErrors, "; "))
		}
		switch {
		case node.IsSilent:
			silent = append(silent, Member{Name: node.Name, Since: node.HeardAt})
		case node.UnreadyReason != "":
			d.add(Warning, kindNodeUnready, node.Name, "%s is not ready: %s", node.Name, node.UnreadyReason)
		case node.SettingsVersion < d.cluster.SettingsVersion:
			outdated = append(outdated, node.Name)
		case node.SettingsVersion > d.cluster.SettingsVersion && d.cluster.Budget.Leader == d.cluster.Source:
			ahead = append(ahead, node.Name)
		}
	}
	d.addForMembers(Warning, kindNodeSilent, "", "Nodes are down, cut off from "+d.cluster.Source+" or have a wrong clock", silent)
	d.addForAll(Warning, kindSettingsAhead, "", "Nodes have settings that the ledger has lost, and has not superseded yet", ahead)
	if d.Now-clock.Millis(d.Settings.GetMessage().GetChangedAtMs()) > nodestatus.MaxAge {
		d.addForAll(Warning, kindSettingsOutdated, "", "Nodes have not installed the newest settings", outdated)
	}
}

func (d *diagnosis) checkAudience() {
	var stalling []Group
	for _, region := range d.cluster.Regions {
		if isStalling(region.Audience) {
			stalling = append(stalling, region)
		}
	}
	SortWorstFirst(stalling)
	var names []string
	for _, region := range stalling {
		names = append(names, fmt.Sprintf("%.1f%% of %s", 100*region.StallRatio, region.Name))
	}
	d.addWithLabels(float64(d.cluster.Audience.StalledCount), Critical, kindStalls, "", "Viewers are stalled", listRegionMembers(stalling), names)
}
