// Package scenario defines the file that describes a simulated world: topology, audience, budget, incidents and
// process faults. The roles never read it; they get the deployment that BuildDeployment derives from it.
package scenario

import (
	"time"

	"kiwara.example/steer/internal/config"
)

// Step is the time step of the physics.
const Step = 100 * time.Millisecond

// PolicyStatic names the policy of a service with no control plane. The plant runs it by itself.
const PolicyStatic = "static"

// StaticTopParameter is the policy parameter that fixes the top rung, in kbit/s, of every manifest under PolicyStatic.
const StaticTopParameter = "top_kbps"

// Scenario is one scenario file.
type Scenario struct {
	Name     string        `yaml:"name"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	// Warmup is excluded from quality figures, and never from promise checks.
	Warmup     time.Duration `yaml:"warmup"`
	LadderKbps []int         `yaml:"ladder_kbps,flow"`
	Topology   Topology      `yaml:"topology"`
	Player     Player        `yaml:"player"`
	Audience   Audience      `yaml:"audience"`
	Budget     Budget        `yaml:"budget"`
	Policy     config.Policy `yaml:"policy"`
	// Conditions is nil in the ideal world.
	Conditions *Conditions `yaml:"conditions,omitempty"`
	Cluster    Cluster     `yaml:"cluster,omitempty"`
	Events     []Event     `yaml:"events,omitempty"`
	Faults     []Fault     `yaml:"faults,omitempty"`
	// Traces is the content of Player.TraceDirectory, which Load reads.
	Traces []Trace `yaml:"-"`
	// HasUnlistedPop means that the nodes start without the last PoP, which a script appends. It has no viewers until then.
	HasUnlistedPop bool `yaml:"-"`
}

// Topology describes the regions, which lie on a ring, and their ISPs, PoPs and devices.
type Topology struct {
	Regions       int     `yaml:"regions"`
	RegionSkew    float64 `yaml:"region_skew"`
	ISPsPerRegion int     `yaml:"isps_per_region"`
	ISPSkew       float64 `yaml:"isp_skew"`
	// ReferenceKbps is the unit of Provider.CapacityRatio and Budget.CapRatio.
	ReferenceKbps int `yaml:"reference_kbps"`
	// RemoteRTT and RemoteThroughputFactor apply on a PoP of an adjacent region.
	RemoteRTT              time.Duration `yaml:"remote_rtt"`
	RemoteThroughputFactor float64       `yaml:"remote_throughput_factor"`
	// RampLimit bounds the load that a PoP accepts within 10 s, as a fraction of its capacity.
	RampLimit     float64       `yaml:"ramp_limit"`
	Providers     []Provider    `yaml:"providers"`
	DeviceClasses []DeviceClass `yaml:"device_classes"`
}

// Provider is a delivery network with the same number of PoPs in each region.
type Provider struct {
	Name          string      `yaml:"name"`
	Tier          config.Tier `yaml:"tier"`
	PopsPerRegion int         `yaml:"pops_per_region"`
	// CapacityRatio is the capacity in a region divided by (the region's peak viewers x ReferenceKbps).
	CapacityRatio float64         `yaml:"capacity_ratio"`
	PricePerGB    float64         `yaml:"price_per_gb"`
	RTT           time.Duration   `yaml:"rtt"`
	PeeringSigma  float64         `yaml:"peering_sigma"`
	Contract      config.Contract `yaml:"contract,omitempty"`
}

// DeviceClass is a kind of device with its share of the audience.
type DeviceClass struct {
	Name             string  `yaml:"name"`
	Share            float64 `yaml:"share"`
	MaxKbps          int     `yaml:"max_kbps"`
	AccessMedianKbps int     `yaml:"access_median_kbps"`
}

// Player holds the parameters of the simulated players.
type Player struct {
	SegmentDuration time.Duration `yaml:"segment_duration"`
	MaxBuffer       time.Duration `yaml:"max_buffer"`
	RequestTimeout  time.Duration `yaml:"request_timeout"`
	ReportInterval  time.Duration `yaml:"report_interval"`
	// ProgressTimeout, unless it is 0, fails a request of a standard player that has received no byte for this time.
	ProgressTimeout time.Duration `yaml:"progress_timeout,omitempty"`
	// TraceDirectory is relative to the scenario file. Load makes it absolute.
	TraceDirectory string `yaml:"trace_directory,omitempty"`
	// LoadBalancer passes a join that an edge refuses or declines on to a peer, which cuts the stalls of an edge's
	// death 3 to 6 times. It is off so that reports stay comparable; turn it on to model a deployment that has one.
	// See journal/real-process-runs.md.
	LoadBalancer bool `yaml:"load_balancer,omitempty"`
}

// RetryDelay is the time from a player's error to its next request.
const RetryDelay = 500 * time.Millisecond

// Audience is the number of viewers over time.
type Audience struct {
	PeakViewers int   `yaml:"peak_viewers"`
	Curve       Curve `yaml:"curve,flow"`
	// ExpectedCurve is the operator's forecast, which may be wrong. It is the only curve that the roles see.
	ExpectedCurve Curve         `yaml:"expected_curve,omitempty,flow"`
	MeanSession   time.Duration `yaml:"mean_session"`
}

// Curve is a piecewise linear share of the peak audience. Its first and last values hold outside its points.
type Curve []CurvePoint

// CurvePoint is one point of a Curve.
type CurvePoint struct {
	At       time.Duration `yaml:"at"`
	Fraction float64       `yaml:"fraction"`
}

// Interpolate returns the value of c at scenario time at.
func (c Curve) Interpolate(at time.Duration) float64 {
	previous := c[0]
	for _, point := range c {
		if at < point.At && point.At > previous.At {
			progress := max(0, float64(at-previous.At)/float64(point.At-previous.At))
			return previous.Fraction + progress*(point.Fraction-previous.Fraction)
		}
		previous = point
	}
	return previous.Fraction
}

// Budget is the spend cap. The first window starts at scenario time 0.
type Budget struct {
	Window time.Duration `yaml:"window"`
	// CapRatio is the cap divided by the cost of the peak audience at ReferenceKbps and the lowest price.
	CapRatio float64 `yaml:"cap_ratio"`
	// ReservesWorstCase is that of config.Budget.
	ReservesWorstCase bool `yaml:"reserve_worst_case,omitempty"`
}

// Default returns the scenario of an empty file.
func Default() *Scenario {
	return &Scenario{
		Name: "default", Seed: 1, Duration: 10 * time.Minute, Warmup: time.Minute,
		LadderKbps: []int{365, 730, 1100, 2000, 3000, 4500, 6000, 7800},
		Topology: Topology{
			Regions: 20, RegionSkew: 1, ISPsPerRegion: 100, ISPSkew: 1, ReferenceKbps: 4500,
			RemoteRTT: 30 * time.Millisecond, RemoteThroughputFactor: 0.7, RampLimit: 0.25,
			Providers: []Provider{
				{"alpha", config.TierStandard, 3, 0.60, 0.002, 25 * time.Millisecond, 0.4, config.Contract{}},
				{"bravo", config.TierStandard, 3, 0.55, 0.002, 30 * time.Millisecond, 0.4, config.Contract{}},
				{"cobalt", config.TierPremium, 1, 0.35, 0.008, 15 * time.Millisecond, 0.1, config.Contract{}},
			},
			DeviceClasses: []DeviceClass{
				{"tv", 0.40, 7800, 30000}, {"desktop", 0.15, 6000, 25000},
				{"tablet", 0.10, 4500, 15000}, {"mobile", 0.35, 3000, 8000},
			},
		},
		Player: Player{
			SegmentDuration: 2 * time.Second, MaxBuffer: 8 * time.Second,
			RequestTimeout: 4 * time.Second, ReportInterval: 2 * time.Second,
		},
		Audience: Audience{PeakViewers: 4_000_000, Curve: Curve{{0, 1}}, MeanSession: 40 * time.Minute},
		Budget:   Budget{Window: 10 * time.Minute, CapRatio: 1},
		Policy:   config.Policy{Name: "mpc", Period: time.Second},
	}
}
