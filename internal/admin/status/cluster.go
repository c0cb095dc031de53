package status

import (
	"cmp"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// Cluster is one ledger's view of the whole deployment.
type Cluster struct {
	Time               time.Time      `json:"time"`
	Source             string         `json:"source" doc:"The ledger that built this view."`
	MayBeSuperseded    bool           `json:"may_be_superseded,omitempty" doc:"No edge, aggregator or pop-agent reports to the source or its peers. The settings, mode, freeze, caps and overrides are their last ones, and may not be in force."`
	SettingsVersion    uint64         `json:"settings_version"`
	Mode               config.Mode    `json:"mode"`
	CanaryShare        float64        `json:"canary_share"`
	Freeze             Freeze         `json:"freeze"`
	Findings           []Finding      `json:"findings" doc:"Open findings, most severe first, then recently resolved ones."`
	Audience           Audience       `json:"audience"`
	IsPartial          bool           `json:"is_partial" doc:"Some edges are silent, so audience figures may be too low."`
	WaitingCount       int64          `json:"waiting_count" required:"false" doc:"Joiners that have no path yet. Across edges, it has a standard deviation of 3%."`
	LateAudiences      []LateAudience `json:"late_audiences,omitempty" doc:"By provider, until its next late log is a minute overdue."`
	Budget             Budget         `json:"budget"`
	Contracts          []Contract     `json:"contracts,omitempty" doc:"The providers with a commitment or a minimum share."`
	Comparison         *Comparison    `json:"comparison,omitempty" doc:"Present in the modes canary and shadow."`
	EarlierComparisons []Comparison   `json:"earlier_comparisons,omitempty" doc:"Those of earlier modes and canary shares, newest first."`
	Regions            []Group        `json:"regions"`
	Channels           []Group        `json:"channels"`
	Pops               []Pop          `json:"pops"`
	WorstCohorts       []Group        `json:"worst_cohorts" doc:"By stalled viewers, then by low bitrate. Each edge adds its own worst 32 only."`
	Moves              []Move         `json:"moves" doc:"The largest flows between PoPs."`
	MovesPerSecond     float64        `json:"moves_per_second" required:"false"`
	Overrides          []Override     `json:"overrides"`
	Nodes              []Node         `json:"nodes"`
	Shards             []Shard        `json:"shards"`
	ISPs               []string       `json:"isps"`
	// ISPAudiences is parallel to ISPs.
	ISPAudiences []Audience `json:"-"`
}

// ComputeReportingShare returns the share of the nodes whose status the view includes.
func (c *Cluster) ComputeReportingShare() float64 {
	return numeric.DivideOrZero(int64(sliceutil.CountMatches(c.Nodes, func(node Node) bool { return !node.IsSilent })), int64(len(c.Nodes)))
}

// Freeze is the state of the emergency freeze.
type Freeze struct {
	IsFrozen  bool      `json:"is_frozen"`
	ChangedAt time.Time `json:"changed_at,omitzero"`
	Author    string    `json:"author,omitempty"`
	Reason    string    `json:"reason,omitempty"`
	Caller
}

// Caller is what a node observed of the request that made a change.
type Caller struct {
	Credential    string `json:"credential,omitempty" pattern:"^[ -~]{0,200}$" doc:"The token's kind, and the first 8 digits of its SHA-256 digest."`
	SourceAddress string `json:"source_address,omitempty" pattern:"^[ -~]{0,200}$" doc:"In the form 'A via B', only B was observed, and B named A."`
}

// CompareFreezes ranks two orders, either of which may be nil. The later one is greater, and at equal times a freeze.
func CompareFreezes(a, b *message.Freeze) int { return cmp.Compare(RankFreeze(a), RankFreeze(b)) }

// RankFreeze returns the number by which CompareFreezes compares order. It is 0 for nil.
func RankFreeze(order *message.Freeze) int64 {
	if order.GetFrozen() {
		return 2*order.GetChangedAtMs() + 1
	}
	return 2 * order.GetChangedAtMs()
}

// NewFreeze converts freeze, which may be nil.
func NewFreeze(freeze *message.Freeze) Freeze {
	if freeze == nil {
		return Freeze{}
	}
	return Freeze{freeze.Frozen, clock.Millis(freeze.ChangedAtMs).Time(), freeze.Author, freeze.Reason, Caller{freeze.Credential, freeze.SourceAddress}}
}

// Audience describes a group of viewers at one moment.
type Audience struct {
	Coverage           Coverage `json:"coverage" doc:"Of the figures about viewers. Its sources are edges."`
	ViewerCount        int64    `json:"viewer_count" required:"false"`
	MissingCount       int64    `json:"missing_count,omitempty" doc:"Further viewers that recently fell silent together, and may be watching without an edge. An estimate for a PoP."`
	PassiveCount       int64    `json:"passive_count" required:"false" doc:"The viewers whose players take no directive."`
	StalledCount       int64    `json:"stalled_count" required:"false"`
	StallRatio         float64  `json:"stall_ratio" required:"false"`
	MeanBitrateKbps    float64  `json:"mean_bitrate_kbps,omitempty" doc:"Of the playing viewers that report a bitrate. Absent if there is none."`
	BitrateViewerCount int64    `json:"bitrate_viewer_count" required:"false" doc:"The sample size of mean_bitrate_kbps."`
	UnmeasuredShare    float64  `json:"unmeasured_share" required:"false" doc:"The share of viewers whose recent reports had no measurement, or only ones that were 4 s late."`
	PremiumShare       float64  `json:"premium_share" required:"false"`
	DollarsPerHour     float64  `json:"dollars_per_hour,omitempty" doc:"Bitrate x price, absent without a mean bitrate; the bill also includes abandoned downloads."`
	// RefusedPerSecond is the number of joiners that began to wait for a path in the last second.
	RefusedPerSecond float64 `json:"-"`
}

// NewAudience converts counts, which may be nil.
func NewAudience(counts *message.Headcount) Audience {
	viewerCount := counts.GetViewerCount()
	stalledCount := counts.GetStalledCount()
	knownCount := viewerCount - stalledCount - counts.GetUnknownBitrateCount()
	return Audience{
		ViewerCount: viewerCount, StalledCount: stalledCount, StallRatio: numeric.DivideOrZero(stalledCount, viewerCount),
		MeanBitrateKbps:    numeric.DivideOrZero(counts.GetBitrateSumKbps(), knownCount),
		BitrateViewerCount: knownCount, PassiveCount: counts.GetPassiveCount(),
		UnmeasuredShare:  numeric.DivideOrZero(counts.GetUnmeasuredCount(), viewerCount),
		PremiumShare:     numeric.DivideOrZero(counts.GetPremiumCount(), viewerCount),
		DollarsPerHour:   money.Rate(counts.GetSpendRate()).CostOver(clock.Hour).Dollars() * numeric.DivideOrZero(viewerCount-stalledCount, knownCount),
		RefusedPerSecond: float64(counts.GetRefusedCount()),
	}
}

// Group is the audience of a region, PoP or cohort.
type Group struct {
	Name string `json:"name"`
	Audience
}

// Budget describes the current budget window.
type Budget struct {
	Coverage         Coverage  `json:"coverage" doc:"Of the spend. If it is partial, a bound stands in for the missing sources."`
	WindowStart      time.Time `json:"window_start"`
	WindowEnd        time.Time `json:"window_end"`
	CapDollars       float64   `json:"cap_dollars"`
	TargetDollars    float64   `json:"target_dollars"`
	NextCapDollars   float64   `json:"next_cap_dollars" doc:"The cap of the next window."`
	IsCapPending     bool      `json:"is_cap_pending" doc:"The cap was lowered, or a cost has risen, so that committed_dollars or lowest_cap_dollars exceeds the cap."`
	SpentDollars     float64   `json:"spent_dollars" required:"false" doc:"Metered, plus a bound for what the meters have not reported yet."`
	EstimatedDollars float64   `json:"estimated_dollars" required:"false" doc:"The part of spent_dollars that no meter confirms."`
	CommittedDollars float64   `json:"committed_dollars" required:"false" doc:"The spend so far, plus the shards' slices and the audience's floors and manifests until the window's end."`
	OverheadDollars  float64   `json:"overhead_dollars" required:"false" doc:"Reserved beside committed_dollars: a forecast of what players will spend in this window without a seat or credit."`
	LowestCapDollars float64   `json:"lowest_cap_dollars" required:"false" doc:"The lowest cap that would not be pending. It falls as credit expires unused."`
	ForecastDollars  float64   `json:"forecast_dollars" required:"false" doc:"The expected bill at the window's end. It is below spent_dollars if the meters are expected to confirm less than that."`
	TargetKbps       float64   `json:"level_kbps" required:"false" doc:"The bitrate that the spend price allows on the cheapest provider."`
	Leader           string    `json:"leader" doc:"Empty if no leader reports to this ledger."`

	EnforcedViewerCount int64 `json:"enforced_viewer_count" required:"false" doc:"The viewers that a module or a gate limits. Their spend is paid in advance."`
	ManifestViewerCount int64 `json:"manifest_viewer_count" required:"false" doc:"The viewers that only their manifests limit, with an estimate of those that do not report. Their spend is reserved as it is measured."`
}

// PopHealth classifies a PoP.
type PopHealth string

// The classes of PoP health.
const (
	PopHealthy PopHealth = "healthy"
	// PopDegraded has stalled viewers, unusable reports, a lasting ban, or much less capacity than it reports or recently had.
	PopDegraded PopHealth = "degraded"
	// PopSilent does not report to its pop-agent.
	PopSilent PopHealth = "silent"
	// PopUnknown has an unreachable pop-agent.
	PopUnknown PopHealth = "unknown"
)

// Pop is the state of one PoP.
type Pop struct {
	Group
	Provider              string    `json:"provider"`
	Region                string    `json:"region"`
	IsPremium             bool      `json:"is_premium"`
	IsDrained             bool      `json:"is_drained" doc:"The PoP is retired, or a drain override selects it."`
	Health                PopHealth `json:"health" enum:"healthy,degraded,silent,unknown"`
	IsFailing             bool      `json:"is_failing" doc:"Most of its viewers' requests fail or receive no bytes."`
	ReportedAt            time.Time `json:"reported_at,omitzero"`
	LoggedAt              time.Time `json:"logged_at,omitzero" doc:"The time of the newest log line that a running edge has got."`
	MeteredAt             time.Time `json:"metered_at,omitzero" doc:"The time of the newest meter reading that the PoP's pop-agent has got."`
	CumulativeBytes       int64     `json:"cumulative_bytes,omitempty" doc:"The value of that reading."`
	CapacityKbps          int64     `json:"capacity_kbps" required:"false"`
	EstimatedCapacityKbps int64     `json:"estimated_capacity_kbps" required:"false" doc:"The capacity that the viewers' measurements imply."`
	LoadKbps              *int64    `json:"load_kbps,omitempty" doc:"Absent if the deployment declares the PoP's capacity, since such a PoP reports no load."`
	Headroom              int64     `json:"headroom" required:"false"`
	TargetKbps            float64   `json:"level_kbps" required:"false" doc:"The congestion price, as the bitrate at which demand fits; 0 if all demand fits."`
	DeparturesPerSecond   float64   `json:"departures_per_second" required:"false" doc:"Viewers that move or fail over to another PoP."`
	ArrivalsPerSecond     float64   `json:"arrivals_per_second" required:"false" doc:"Viewers that come from another PoP."`

	failingCount, progressCount float64
	availableKbps               int64
	// missingShare is that of the PoP's region.
	missingShare  float64
	advertProblem string
	isRetired     bool
	hasGate       bool
	// agentStartedAt identifies the pop-agent process that the figures come from.
	agentStartedAt time.Time
	reportValidity time.Duration
}

// Move is a flow of viewers.
type Move struct {
	From      string  `json:"from"`
	To        string  `json:"to"`
	PerSecond float64 `json:"per_second"`
}

// Override is an active override.
type Override struct {
	ID          uint64    `json:"id"`
	Description string    `json:"description"`
	Author      string    `json:"author"`
	Reason      string    `json:"reason"`
	ExpiresAt   time.Time `json:"expires_at"`
}

// Node is the state of one process.
type Node struct {
	Name            string      `json:"name"`
	Role            config.Role `json:"role"`
	Site            string      `json:"site"`
	IsSilent        bool        `json:"is_silent" doc:"The other fields of a silent node are from its last status."`
	HeardAt         time.Time   `json:"heard_at,omitzero"`
	StartedAt       time.Time   `json:"started_at,omitzero"`
	UnreadyReason   string      `json:"unready_reason,omitempty"`
	SettingsVersion uint64      `json:"settings_version"`
	IsFrozen        bool        `json:"is_frozen"`
	LedGroupCount   int         `json:"led_group_count" doc:"The number of Raft groups that the node leads."`
	ViewerCount     int64       `json:"viewer_count" doc:"The audience of an edge."`
}

// Shard is the state of one Raft group of controllers.
type Shard struct {
	Coverage          Coverage  `json:"coverage"`
	ID                int       `json:"id"`
	Region            string    `json:"region"`
	Leader            string    `json:"leader" doc:"Empty if the shard has no leader, or its coverage is unknown."`
	Epoch             uint64    `json:"epoch" required:"false"`
	BatchNumber       uint64    `json:"batch_number" required:"false"`
	Replicas          []string  `json:"replicas"`
	CurrentReplicas   []string  `json:"current_replicas" doc:"The replicas that are live and within a few batches of the newest."`
	Aggregators       []string  `json:"aggregators" doc:"The primary and the standby. Empty if the shard has no leader."`
	EventsPerSecond   int64     `json:"events_per_second" required:"false" doc:"The load on each of the aggregators."`
	TelemetryNewestAt time.Time `json:"telemetry_newest_at,omitzero"`
	IsBudgetConfirmed bool      `json:"is_budget_confirmed" required:"false"`
	HaltReason        string    `json:"halt_reason,omitempty"`

	links []*message.IspLinks
	// viewerCount is the audience of the shard's cohorts.
	viewerCount int64
}

// toTime converts instant, of which 0 means never.
func toTime(instant int64) time.Time {
	if instant == 0 {
		return time.Time{}
	}
	return clock.Millis(instant).Time()
}
