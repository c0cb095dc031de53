// Package config defines the deployment file, which is the only description of the world that the roles read.
package config

import "time"

// Deployment is the file that an operator writes. Channels, regions, ISPs, device classes, providers and PoPs are
// identified by list index, so a running deployment only appends to those lists.
type Deployment struct {
	LadderKbps    []int         `yaml:"ladder_kbps,omitempty"`
	Channels      []Channel     `yaml:"channels,omitempty"`
	Encoding      Encoding      `yaml:"encoding,omitempty"`
	Budget        Budget        `yaml:"budget"`
	Player        Player        `yaml:"player"`
	Policy        Policy        `yaml:"policy"`
	Steering      Steering      `yaml:"steering"`
	Providers     []Provider    `yaml:"providers"`
	Regions       []Region      `yaml:"regions"`
	ISPs          []string      `yaml:"isps"`
	DeviceClasses []DeviceClass `yaml:"device_classes"`
	Pops          []Pop         `yaml:"pops"`
	Audience      Audience      `yaml:"audience,omitempty"`
	LogFormats    []LogFormat   `yaml:"log_formats,omitempty"`
	// SharedPlaylists says where the edges read the playlists that they rewrite for the providers with SharedPlaylists.
	SharedPlaylists SharedPlaylists `yaml:"shared_playlists,omitempty"`
	// AuditRetention is the age at which controllers and ledgers delete audit records. 0 keeps them all.
	AuditRetention time.Duration `yaml:"audit_retention,omitempty"`
	// ReplicaCount is the number of controllers that replicate each shard.
	ReplicaCount int    `yaml:"replica_count"`
	Nodes        []Node `yaml:"nodes"`
}

// Player describes the service's players. The budget promise assumes these values.
type Player struct {
	SegmentDuration time.Duration `yaml:"segment_duration,omitempty"`
	MaxBuffer       time.Duration `yaml:"max_buffer,omitempty"`
	RequestTimeout  time.Duration `yaml:"request_timeout,omitempty"`
	// RetryInterval is the shortest time between the starts of two requests of which the first fails after bytes
	// were sent.
	RetryInterval  time.Duration `yaml:"retry_interval,omitempty"`
	ReportInterval time.Duration `yaml:"report_interval,omitempty"`
	// DirectiveHold is how long a directive's ceiling holds before the player steps it down.
	DirectiveHold time.Duration `yaml:"directive_hold,omitempty"`
}

// GetLongReportInterval returns the report interval of a steady session: twice the usual one, if that is 1 or 2 s, and a ceiling
// outlasts two of the result. Otherwise it is the usual one.
func (p *Player) GetLongReportInterval() time.Duration {
	if interval := 2 * p.ReportInterval; p.ReportInterval%time.Second == 0 && interval <= 4*time.Second && 2*interval < p.DirectiveHold {
		return interval
	}
	return p.ReportInterval
}

// GetMaxReportInterval returns the longest report interval that an overloaded edge requests. It is half the directive
// hold, so that one lost reply does not lower a ceiling.
func (p *Player) GetMaxReportInterval() time.Duration {
	return max(p.ReportInterval, p.DirectiveHold/2)
}

// Policy selects the planner.
type Policy struct {
	Name string `yaml:"name"`
	// Period is the time between two batches of a shard.
	Period time.Duration `yaml:"period"`
	// Parameters overrides the policy's tuned constants by name.
	Parameters map[string]float64 `yaml:"parameters,omitempty"`
}

// Mode says which sessions follow the planner.
type Mode string

// The steering modes.
const (
	// ModeActive steers every session.
	ModeActive Mode = "active"
	// ModeCanary steers Steering.CanaryShare of the sessions.
	ModeCanary Mode = "canary"
	// ModeShadow plans and records decisions, and steers no session.
	ModeShadow Mode = "shadow"
)

// Steering selects the sessions that follow the planner.
type Steering struct {
	Mode        Mode    `yaml:"mode"`
	CanaryShare float64 `yaml:"canary_share,omitempty"`
}

// Tier is a provider's price class.
type Tier string

// The price classes.
const (
	TierStandard Tier = "standard"
	TierPremium  Tier = "premium"
)

// Gate is the enforcement that runs at a provider's PoPs. The zero value is none.
type Gate string

// The gates.
const (
	// GateSelfRun enforces grants and admission. Edges push grants to it.
	GateSelfRun Gate = "self-run"
	// GateEdgeCompute enforces grants only. It gets them with a player's requests, or asks for them.
	GateEdgeCompute Gate = "edge-compute"
)

// Provider is a delivery network.
type Provider struct {
	Name       string   `yaml:"name"`
	Tier       Tier     `yaml:"tier"`
	PricePerGB float64  `yaml:"price_per_gb"`
	Contract   Contract `yaml:"contract,omitempty"`
	// ShareLimit is the largest share of a cohort that the planner assigns to the provider. 0 means no limit.
	ShareLimit float64 `yaml:"share_limit,omitempty"`
	Gate       Gate    `yaml:"gate,omitempty"`
	Signing    Signing `yaml:"signing,omitempty"`
	// SharedPlaylists means that the provider gets the playlists of players without the module from the edges.
	SharedPlaylists bool `yaml:"shared_playlists,omitempty"`
	// LogDelay is the time after which every line of the provider's log has reached an edge, so that the log serves as its meter. 0 is unknown.
	LogDelay time.Duration `yaml:"log_delay,omitempty"`
}

// Region is a group of viewers and PoPs.
type Region struct {
	Name string `yaml:"name"`
	// Neighbors are the other regions whose PoPs this region's viewers may use.
	Neighbors  []string `yaml:"neighbors,omitempty,flow"`
	ShardCount int      `yaml:"shard_count"`
	// ExpectedViewers is the region's peak audience, by which manifests are sized and its shards first get their aggregators. 0 is unknown.
	ExpectedViewers int `yaml:"expected_viewers,omitempty"`
}

// DeviceClass is a kind of player device.
type DeviceClass struct {
	Name    string `yaml:"name"`
	MaxKbps int    `yaml:"max_kbps"`
}

// Pop is a provider's point of presence.
type Pop struct {
	Name     string `yaml:"name"`
	Provider string `yaml:"provider"`
	Region   string `yaml:"region"`
	BaseURL  string `yaml:"base_url,omitempty"`
	// SpareBaseURL is the same PoP under a second host name, through which a stock player returns after it has banned the first.
	SpareBaseURL string `yaml:"spare_base_url,omitempty"`
	// ProbeURL is a file that the PoP's pop-agents request, to learn of a failure without the viewers' telemetry.
	ProbeURL string `yaml:"probe_url,omitempty"`
	// CapacityKbps, Headroom and the optional HeadroomKbps replace the reports of a PoP that sends none.
	CapacityKbps int `yaml:"capacity_kbps,omitempty"`
	Headroom     int `yaml:"headroom,omitempty"`
	HeadroomKbps int `yaml:"headroom_kbps,omitempty"`
	// PricePerGB replaces the provider's price if it is not 0.
	PricePerGB float64 `yaml:"price_per_gb,omitempty"`
	// Retired drains the PoP permanently. It stays in the list so that later PoPs keep their index.
	Retired bool `yaml:"retired,omitempty"`
}

// GetSpareName returns the pathway identifier of SpareBaseURL.
func (p *Pop) GetSpareName() string { return p.Name + ".spare" }

// Role is the job of a node.
type Role string

// The roles.
const (
	RoleEdge       Role = "edge"
	RoleAggregator Role = "aggregator"
	RoleController Role = "controller"
	RoleLedger     Role = "ledger"
	RolePopAgent   Role = "pop-agent"
)

// Node is one process, or a pool of edges.
type Node struct {
	Name string `yaml:"name"`
	Role Role   `yaml:"role"`
	// IsPool means that any number of edge processes share this entry and its certificate. PublicAddress is then their balancer's.
	IsPool bool `yaml:"pool,omitempty"`
	// Site is the failure domain. Replicas are spread over sites.
	Site string `yaml:"site,omitempty"`
	// Address is the host:port on which the node accepts other nodes.
	Address string `yaml:"address,omitempty"`
	// AdminAddress is the host:port of the node's metrics, health and admin endpoints.
	AdminAddress string `yaml:"admin_address,omitempty"`
	// PublicAddress is the host:port on which an edge accepts players, or a pop-agent accepts PoPs.
	PublicAddress string `yaml:"public_address,omitempty"`
	// Regions are the regions that an edge serves.
	Regions []string `yaml:"regions,omitempty,flow"`
	// PrepaidSeats is in earlier files and stored settings.
	PrepaidSeats ignoredValue `yaml:"prepaid_seats,omitempty"`
	// Pops are the PoPs that report to a pop-agent.
	Pops []string `yaml:"pops,omitempty,flow"`
	// StandbyPops are PoPs of other pop-agents that also report to this one.
	StandbyPops []string `yaml:"standby_pops,omitempty,flow"`
}

// ignoredValue accepts any scalar and keeps nothing, so two deployments never differ in it.
type ignoredValue struct{}

// UnmarshalText implements encoding.TextUnmarshaler.
func (*ignoredValue) UnmarshalText([]byte) error { return nil }
