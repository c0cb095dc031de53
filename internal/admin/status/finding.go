package status

import (
	"fmt"
	"time"

	"kiwara.example/steer/internal/config"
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
	// The cap limits the bitrate once it pays for under lowBitrateShare of the top rung, and until it pays for recoveredBitrateShare.
	lowBitrateShare       = 0.5
	recoveredBitrateShare = 0.6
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
	kindISPSlow              FindingKind = "isp_slow"
	kindSettingsAhead        FindingKind = "settings_ahead"
	kindPopCapacityLost      FindingKind = "pop_capacity_lost"
	kindPopUnderdelivers     FindingKind = "pop_underdelivers"
	kindLedgerLeaderless     FindingKind = "ledger_leaderless"
	kindHalted               FindingKind = "halted"
	kindCapPending           FindingKind = "cap_pending"
	kindCapLimitsBitrate     FindingKind = "cap_limits_bitrate"
	kindCapExceeded          FindingKind = "cap_exceeded"
	kindUncontrolledSpend    FindingKind = "uncontrolled_spend"
	kindFrozen               FindingKind = "frozen"
	kindShardLeaderless      FindingKind = "shard_leaderless"
	kindTelemetryStale       FindingKind = "telemetry_stale"
	kindTelemetryLost        FindingKind = "telemetry_lost"
	kindStandbyMissing       FindingKind = "standby_missing"
	kindBudgetUnconfirmed    FindingKind = "budget_unconfirmed"
	kindShardUnderReplicated FindingKind = "shard_under_replicated"
	kindRemovalPending       FindingKind = "removal_pending"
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
	kindPopFailing, kindPeering, kindLastMile, kindISPSlow, kindSettingsAhead, kindDiskSlow, kindDiskFilling,
	kindPopSilent, kindPopCapacityLost, kindPopUnderdelivers, kindLedgerLeaderless, kindHalted,
	kindCapPending, kindCapExceeded, kindUncontrolledSpend, kindFrozen, kindShardLeaderless, kindTelemetryStale, kindBudgetUnconfirmed,
	kindShardUnderReplicated, kindNodeUnready, kindFilesNotLoaded, kindNodeSilent, kindSettingsOutdated, kindStalls,
	kindPopReportsUnusable, kindMeterDoubtful, kindNodeRestarting, kindNodeRestarted, KindJoinsRejected, KindCertificateExpiring,
	kindJoinersWaiting, kindTelemetryLost, kindStandbyMissing, kindStatusUnknown, kindRemovalPending,
	kindRestartUnsafe, kindAudienceDropped, KindPlaylistsUnshared, KindEdgeFull, kindCapLimitsBitrate,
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
	IsSuspected      bool        `json:"is_suspected,omitempty" doc:"The notice rests on too few measurements to name a cause. It ends, or becomes more severe."`
	Members          []Member    `json:"members,omitempty" doc:"All that the finding is or was about, each with its own times."`

	// RecoveringSince is set while an unconfirmed finding awaits enough evidence of a recovery. It is then the finding's end.
	RecoveringSince time.Time `json:"-"`

	// unknownNames are the unknown parts of the finding's evidence when it was last observed.
	unknownNames []string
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
	// unprovenPops have a low estimate of their capacity, which the slow downloads of an impaired last mile explain.
	unprovenPops []string

	popTrends, regionTrends trends
	// isCongested is set during congestion of the whole service.
	isCongested bool
}

// diagnose returns the open findings, causes before symptoms, and marks the degraded PoPs of cluster.
func (m *Monitor) diagnose(snapshot *Snapshot, cluster *Cluster) []Finding {
	m.updateTrends(cluster)
	d := diagnosis{Snapshot: snapshot, cluster: cluster, earlierFindings: m.findings, links: m.links, popTrends: m.popTrends, regionTrends: m.regionTrends}
	m.congestion.recordTargets(snapshot.Settings.Topology, cluster.Pops)
	d.isCongested = m.congestion.isCongested
	d.checkCoverage()
	d.checkDrops(m.drops)
	d.checkISPs()
	m.links = d.links
	d.checkPops(m.updateCapacityPeaks(snapshot))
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
	d.checkRestartMargins()
	d.checkAudience()
	d.checkJoiners()
	return d.findings
}

// isOpen reports whether the previous view had an open finding of kind about subject.
func (d *diagnosis) isOpen(kind FindingKind, subject string) bool {
	return d.findOpenFinding(kind, subject) != nil
}

// findOpenFinding returns the previous view's open finding of kind about subject, or nil.
func (d *diagnosis) findOpenFinding(kind FindingKind, subject string) *Finding {
	for index := range d.earlierFindings {
		if f := &d.earlierFindings[index]; f.Kind == kind && f.Subject == subject && f.ResolvedAt.IsZero() {
			return f
		}
	}
	return nil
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
