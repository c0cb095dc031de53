package incident

import (
	"strings"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

const (
	categoryPops         = "pops"
	categoryPeering      = "peering"
	categoryControlPlane = "control_plane"
	categoryTelemetry    = "telemetry"
	categoryBudget       = "budget"
	categoryDisks        = "disks"
)

// measurementLag is the time that players need to download a segment of 2 s, and to report it.
const measurementLag = 4 * time.Second

// rule says how the findings of one kind form incidents.
type rule struct {
	// category is "" for a symptom that any incident in its region explains.
	category  string
	isSymptom bool
	// scope is that of the members' names, or "" if they name no group of viewers.
	scope timeline.Scope
	// lag is the least time between a fault and the start of its finding.
	lag time.Duration
	// isVolatile marks an estimate that a brief congestion also upsets.
	isVolatile bool
	// isEstimate marks a volatile finding that outlasts the departure of the viewers, so that a brief one was no fault.
	isEstimate bool
	// minDuration replaces defaultMinDuration.
	minDuration time.Duration
}

// rules omits the kinds that describe a risk or a setting, since they form no incident.
var rules = map[status.FindingKind]rule{
	"pop_silent":        {category: categoryPops, scope: timeline.ScopePop},
	"pop_failing":       {category: categoryPops, scope: timeline.ScopePop, isVolatile: true},
	"pop_capacity_lost": {category: categoryPops, scope: timeline.ScopePop},
	"pop_underdelivers": {category: categoryPops, scope: timeline.ScopePop, isVolatile: true, isEstimate: true, lag: measurementLag},

	"peering":   {category: categoryPeering, scope: timeline.ScopeISP, lag: measurementLag},
	"last_mile": {category: "last_mile", scope: timeline.ScopeISP, lag: measurementLag},
	"isp_slow":  {isSymptom: true, scope: timeline.ScopeISP, lag: measurementLag},

	"telemetry_lost":  {category: categoryTelemetry, scope: timeline.ScopeRegion, lag: measurementLag},
	"telemetry_stale": {category: categoryTelemetry, isSymptom: true},

	"node_silent":        {category: categoryControlPlane, minDuration: nodestatus.MaxAge.Duration()},
	"node_restarting":    {category: categoryControlPlane},
	"node_restarted":     {category: categoryControlPlane, minDuration: nodestatus.Interval.Duration()},
	"edge_full":          {category: categoryControlPlane},
	"halted":             {category: categoryControlPlane},
	"ledger_leaderless":  {category: categoryControlPlane, isSymptom: true},
	"shard_leaderless":   {category: categoryControlPlane, isSymptom: true},
	"budget_unconfirmed": {category: categoryControlPlane, isSymptom: true},
	"status_unknown":     {category: categoryControlPlane, isSymptom: true},

	"disk_slow": {category: categoryDisks},

	"cap_pending":        {category: categoryBudget},
	"cap_exceeded":       {category: categoryBudget},
	"uncontrolled_spend": {category: categoryBudget, isSymptom: true},

	"joins_rejected":  {category: "session_api"},
	"stalls":          {isSymptom: true, scope: timeline.ScopeRegion},
	"joiners_waiting": {isSymptom: true},
}

// findCategory returns the category of entry. Those of PoPs and peering name the provider.
func findCategory(t *topology.Topology, entry *Entry) string {
	category := rules[entry.Kind].category
	if category == categoryPeering {
		return category + "/" + entry.Subject
	}
	if provider := findProvider(t, entry.Name); provider != "" && category == categoryPops {
		return category + "/" + provider
	}
	return category
}

// findProvider returns "" if no PoP has popName.
func findProvider(t *topology.Topology, popName string) string {
	if pop, found := t.FindPop(popName); found {
		return t.Deployment.Pops[pop].Provider
	}
	return ""
}

// isSameCategory takes all categories of PoPs as one, since an incident can spread to further providers.
func isSameCategory(a, b string) bool {
	return a == b || strings.HasPrefix(a, categoryPops) && strings.HasPrefix(b, categoryPops)
}
