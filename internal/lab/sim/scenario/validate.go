package scenario

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/yamlfile"
)

// Limits of a scenario.
const (
	maxDuration     = 48 * time.Hour
	maxViewerCount  = 200_000_000
	maxListLength   = 1024
	maxNodesPerRole = 1000
)

// namePattern excludes the cohort separator and glob syntax.
var namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN_.-]{0,49}$`)

type validator struct {
	yamlfile.Validator
	*Scenario
}

// Validate returns the mistakes in s as yamlfile.FieldErrors.
func (s *Scenario) Validate() error {
	v := &validator{Scenario: s}
	v.requireMultiple("duration", s.Duration, time.Second, time.Second, maxDuration)
	v.requireMultiple("warmup", s.Warmup, time.Second, 0, maxDuration)
	warmupField := "warmup"
	if s.Warmup == Default().Warmup {
		warmupField = "duration"
	}
	v.Require(s.Warmup < s.Duration, warmupField, "warmup %v must be shorter than duration %v", s.Warmup, s.Duration)
	v.requireMultiple("budget.window", s.Budget.Window, time.Second, 10*time.Second, 24*time.Hour)
	requireRange(v, "budget.cap_ratio", s.Budget.CapRatio, 0.01, 100)
	requireRange(v, "policy.period", s.Policy.Period, Step, 5*time.Second)
	v.validateLadder()
	v.validateTopology()
	v.validatePlayer()
	v.validateAudience()
	v.validateConditions()
	// The remaining checks enumerate the topology.
	if v.Err() == nil {
		v.validateContracts()
		v.validateCluster()
		v.validateEvents()
		v.validateFaults()
	}
	return v.Err()
}

func requireRange[T int | float64 | time.Duration](v *validator, path string, value, lowest, highest T) bool {
	return yamlfile.RequireRange(&v.Validator, path, value, lowest, highest)
}

func (v *validator) requireMultiple(path string, value, unit, lowest, highest time.Duration) {
	if requireRange(v, path, value, lowest, highest) {
		v.Require(value%unit == 0, path, "%v is not a multiple of %v", value, unit)
	}
}

func (v *validator) requireLength(path string, length, lowest, highest int) bool {
	return v.Require(length >= lowest && length <= highest, path, "has %d entries; expected %d to %d", length, lowest, highest)
}

func (v *validator) requireNewName(path, name string, earlier *[]string) {
	v.Require(namePattern.MatchString(name), path, "%q is not 1 to 50 letters, digits, dots, hyphens or underscores", name)
	v.Require(!slices.Contains(*earlier, name), path, "%q is used twice", name)
	*earlier = append(*earlier, name)
}

func (v *validator) validateLadder() {
	v.requireLength("ladder_kbps", len(v.LadderKbps), 1, 16)
	for index, kbps := range v.LadderKbps {
		path := fmt.Sprintf("ladder_kbps[%d]", index)
		if requireRange(v, path, kbps, 1, math.MaxUint16) && index > 0 {
			v.Require(kbps > v.LadderKbps[index-1], path, "%d must be above the previous rung, %d", kbps, v.LadderKbps[index-1])
		}
	}
}

func (v *validator) validateTopology() {
	t := &v.Topology
	requireRange(v, "topology.regions", t.Regions, 1, config.MaxRegionCount)
	requireRange(v, "topology.region_skew", t.RegionSkew, 0, 4)
	requireRange(v, "topology.isps_per_region", t.ISPsPerRegion, 1, config.MaxISPCount)
	requireRange(v, "topology.isp_skew", t.ISPSkew, 0, 4)
	requireRange(v, "topology.reference_kbps", t.ReferenceKbps, 1, math.MaxUint16)
	requireRange(v, "topology.remote_rtt", t.RemoteRTT, 0, 2*time.Second)
	requireRange(v, "topology.remote_throughput_factor", t.RemoteThroughputFactor, 0.01, 1)
	requireRange(v, "topology.ramp_limit", t.RampLimit, 0.001, 1)
	v.validateProviders()
	v.validateDeviceClasses()
	if v.Err() == nil {
		popCount := t.Regions * t.CountPopsPerRegion()
		cohortCount := t.Regions * t.ISPsPerRegion * len(t.DeviceClasses)
		v.Require(popCount <= config.MaxPopCount, "topology", "%d PoPs exceed the limit of %d", popCount, config.MaxPopCount)
		v.Require(cohortCount <= config.MaxCohortCount, "topology", "%d cohorts exceed the limit of %d", cohortCount, config.MaxCohortCount)
	}
}

func (v *validator) validateContracts() {
	var deployment config.Deployment
	for _, provider := range v.Topology.Providers {
		deployment.Providers = append(deployment.Providers, config.Provider{PricePerGB: provider.PricePerGB, Contract: provider.Contract})
	}
	deployment.ValidateContracts(&v.Validator, "topology")
}

func (v *validator) validateProviders() {
	if !v.requireLength("topology.providers", len(v.Topology.Providers), 1, 16) {
		return
	}
	var names []string
	hasStandard := false
	for index, provider := range v.Topology.Providers {
		path := fmt.Sprintf("topology.providers[%d].", index)
		v.requireNewName(path+"name", provider.Name, &names)
		hasStandard = hasStandard || provider.Tier == config.TierStandard
		v.Require(provider.Tier == config.TierStandard || provider.Tier == config.TierPremium, path+"tier",
			"%q is not one of standard, premium", provider.Tier)
		requireRange(v, path+"pops_per_region", provider.PopsPerRegion, 1, 16)
		requireRange(v, path+"capacity_ratio", provider.CapacityRatio, 0.001, 100)
		requireRange(v, path+"price_per_gb", provider.PricePerGB, 0.00001, 10)
		requireRange(v, path+"rtt", provider.RTT, 0, 2*time.Second)
		requireRange(v, path+"peering_sigma", provider.PeeringSigma, 0, 4)
	}
	v.Require(hasStandard, "topology.providers", "no provider has tier standard")
}

func (v *validator) validateDeviceClasses() {
	if !v.requireLength("topology.device_classes", len(v.Topology.DeviceClasses), 1, config.MaxDeviceClassCount) {
		return
	}
	var names []string
	shareSum := 0.0
	for index, device := range v.Topology.DeviceClasses {
		path := fmt.Sprintf("topology.device_classes[%d].", index)
		v.requireNewName(path+"name", device.Name, &names)
		requireRange(v, path+"share", device.Share, 0, 1)
		requireRange(v, path+"max_kbps", device.MaxKbps, 1, 1_000_000)
		requireRange(v, path+"access_median_kbps", device.AccessMedianKbps, 1, 1_000_000)
		shareSum += device.Share
	}
	v.requireUnitSum("topology.device_classes", shareSum)
}

func (v *validator) requireUnitSum(path string, shareSum float64) {
	const roundingTolerance = 0.011
	v.Require(math.Abs(shareSum-1) <= roundingTolerance, path, "the shares sum to %.4g; expected 1", shareSum)
}

func (v *validator) validatePlayer() {
	player := v.Player
	v.requireMultiple("player.segment_duration", player.SegmentDuration, Step, Step, 30*time.Second)
	v.requireMultiple("player.max_buffer", player.MaxBuffer, Step, player.SegmentDuration, 2*time.Minute)
	v.requireMultiple("player.request_timeout", player.RequestTimeout, Step, Step, time.Minute-RetryDelay)
	v.requireMultiple("player.progress_timeout", player.ProgressTimeout, Step, 0, player.RequestTimeout)
	v.requireMultiple("player.report_interval", player.ReportInterval, Step, Step, 10*time.Second)
}

func (v *validator) validateAudience() {
	requireRange(v, "audience.peak_viewers", v.Audience.PeakViewers, 1, maxViewerCount)
	requireRange(v, "audience.mean_session", v.Audience.MeanSession, time.Second, 10000*time.Hour)
	v.validateCurve("audience.curve", v.Audience.Curve, 1, 1)
	v.validateCurve("audience.expected_curve", v.Audience.ExpectedCurve, 0, 5)
}

func (v *validator) validateCurve(path string, curve Curve, minLength int, maxFraction float64) {
	v.requireLength(path, len(curve), minLength, maxListLength)
	for index, point := range curve {
		pointPath := fmt.Sprintf("%s[%d].", path, index)
		requireRange(v, pointPath+"fraction", point.Fraction, 0, maxFraction)
		if requireRange(v, pointPath+"at", point.At, 0, maxDuration) && index > 0 {
			v.Require(point.At > curve[index-1].At, pointPath+"at", "%v must be after the previous point, %v", point.At, curve[index-1].At)
		}
	}
}

func (v *validator) validateCluster() {
	cluster := v.Cluster
	t := &v.Topology
	requireRange(v, "cluster.edges", cluster.Edges, 0, maxNodesPerRole)
	requireRange(v, "cluster.aggregators", cluster.Aggregators, 0, maxNodesPerRole)
	requireRange(v, "cluster.controllers", cluster.Controllers, 0, maxNodesPerRole)
	requireRange(v, "cluster.ledgers", cluster.Ledgers, 0, 7)
	requireRange(v, "cluster.pop_agents", cluster.PopAgents, 0, min(maxNodesPerRole, t.Regions*t.CountPopsPerRegion()))
	requireRange(v, "cluster.replicas", cluster.Replicas, 0, min(7, v.ResolveCluster().Controllers))
	if cluster.Shards != 0 {
		requireRange(v, "cluster.shards", cluster.Shards, t.Regions, t.Regions*t.countMaxShardsPerRegion())
	}
	for _, role := range slices.Sorted(maps.Keys(cluster.CPUTimeFactors)) {
		if field := "cluster.cpu_time_factors." + string(role); v.requireRole(field, role) {
			requireRange(v, field, cluster.CPUTimeFactors[role], 0, 1000)
		}
	}
	var names []string
	if v.requireLength("cluster.sites", len(cluster.Sites), 0, 64) {
		for index, site := range cluster.Sites {
			v.requireNewName(fmt.Sprintf("cluster.sites[%d]", index), site, &names)
		}
	}
}
