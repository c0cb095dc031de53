package config

import (
	"net/url"
	"slices"
	"time"
)

// Limits of a deployment.
const (
	// MaxISPCount and MaxDeviceClassCount follow from the bit fields of a cohort identifier.
	MaxISPCount         = 1 << 12
	MaxDeviceClassCount = 1 << 4
	// MaxRegionCount, MaxPopCount and MaxCohortCount limit scenarios too.
	MaxRegionCount = 1024
	MaxPopCount    = 8192
	MaxCohortCount = 1 << 20

	maxChannelCount  = 4096
	maxRungCount     = 64
	maxKbps          = 65_535
	maxProviderCount = 64
	maxShardCount    = 256
	maxNodeCount     = 4096
	maxReplicaCount  = 7
	maxViewerCount   = 1_000_000_000
	// The limits on money keep price x bitrate x viewers within an int64.
	minDollars    = 1e-6
	maxCapDollars = 1e9
	maxPricePerGB = 10
	// maxDeclaredKbps is a petabit per second, above any CDN's capacity.
	maxDeclaredKbps     = 1_000_000_000_000
	maxDeclaredHeadroom = 1_000_000_000
)

// validator holds the names that the lists validated so far define.
type validator struct {
	*Deployment
	root                     field
	providers, regions, pops nameSet
}

// Validate returns the mistakes in d as yamlfile.FieldErrors. Defaults must have been applied. Nodes may lack
// addresses, as they do in the simulator.
func (d *Deployment) Validate() error {
	v := validator{Deployment: d, root: newRootField(),
		providers: newNameSet("providers"), regions: newNameSet("regions"), pops: newNameSet("pops")}
	v.validateChannels()
	v.validateBudget()
	v.validateSteering()
	v.validateProviders()
	v.validateSigning()
	v.validateSharedPlaylists()
	v.validateCohorts()
	v.validatePops()
	v.validateContracts()
	v.validateAudience()
	v.validateLogFormats()
	v.validateNodes()
	v.root.at("audit_retention").require(v.AuditRetention == 0 || v.AuditRetention >= time.Hour,
		"%v is below the minimum of 1h; omit the field to keep all records", v.AuditRetention)
	return v.root.validator.Err()
}

func (v *validator) validateSteering() {
	requireRange(v.root.at("policy", "period"), v.Policy.Period, 100*time.Millisecond, 5*time.Second)
	mode := v.Steering.Mode
	share := v.Steering.CanaryShare
	v.root.at("steering", "mode").require(slices.Contains([]Mode{ModeActive, ModeCanary, ModeShadow}, mode),
		"%q is not one of active, canary, shadow", mode)
	if f := v.root.at("steering", "canary_share"); mode == ModeCanary {
		f.require(share > 0 && share < 1, "%v must be above 0 and below 1 in mode canary", share)
	} else {
		f.require(share == 0, "requires mode canary, but the mode is %s", mode)
	}
}

func (v *validator) validateProviders() {
	v.root.at("providers").requireCount(len(v.Providers), 1, maxProviderCount)
	for index, provider := range v.Providers {
		f := v.root.at("providers", index)
		v.providers.define(f.at("name"), provider.Name, index)
		f.at("tier").require(provider.Tier == TierStandard || provider.Tier == TierPremium,
			"%q is not one of standard, premium", provider.Tier)
		requireRange(f.at("price_per_gb"), provider.PricePerGB, minDollars, maxPricePerGB)
		requireRange(f.at("share_limit"), provider.ShareLimit, 0, 1)
		requireRange(f.at("log_delay"), provider.LogDelay, 0, time.Hour)
		f.at("gate").require(slices.Contains([]Gate{"", GateSelfRun, GateEdgeCompute}, provider.Gate),
			"%q is not one of self-run, edge-compute", provider.Gate)
	}
}

func (v *validator) validateCohorts() {
	v.root.at("isps").requireCount(len(v.ISPs), 1, MaxISPCount)
	isps := newNameSet("isps")
	for index, name := range v.ISPs {
		isps.define(v.root.at("isps", index), name, index)
	}
	v.root.at("device_classes").requireCount(len(v.DeviceClasses), 1, MaxDeviceClassCount)
	devices := newNameSet("device_classes")
	for index, device := range v.DeviceClasses {
		devices.define(v.root.at("device_classes", index, "name"), device.Name, index)
		requireRange(v.root.at("device_classes", index, "max_kbps"), device.MaxKbps, 1, 1_000_000)
	}
	v.root.at("regions").requireCount(len(v.Regions), 1, MaxRegionCount)
	for index, region := range v.Regions {
		v.regions.define(v.root.at("regions", index, "name"), region.Name, index)
		requireRange(v.root.at("regions", index, "shard_count"), region.ShardCount, 1, min(len(v.ISPs), maxShardCount))
		requireRange(v.root.at("regions", index, "expected_viewers"), region.ExpectedViewers, 0, maxViewerCount)
	}
	for index, region := range v.Regions {
		v.regions.requireAllDefined(v.root.at("regions", index, "neighbors"), region.Neighbors)
	}
	cohortCount := len(v.Regions) * len(v.ISPs) * len(v.DeviceClasses)
	v.root.at("isps").require(cohortCount <= MaxCohortCount,
		"regions x isps x device_classes is %d cohorts, above the limit of %d", cohortCount, MaxCohortCount)
}

func (v *validator) validatePops() {
	v.root.at("pops").requireCount(len(v.Pops), 1, MaxPopCount)
	hasStandardPop := map[string]bool{}
	for index, pop := range v.Pops {
		f := v.root.at("pops", index)
		v.pops.define(f.at("name"), pop.Name, index)
		v.regions.requireDefined(f.at("region"), pop.Region)
		if v.providers.requireDefined(f.at("provider"), pop.Provider) && !pop.Retired &&
			v.Providers[v.providers.indices[pop.Provider]].Tier == TierStandard {
			hasStandardPop[pop.Region] = true
		}
		f.at("base_url").require(pop.BaseURL == "" || isHTTPURL(pop.BaseURL),
			"%q is not an absolute http or https URL", pop.BaseURL)
		f.at("spare_base_url").require(pop.SpareBaseURL == "" || isHTTPURL(pop.SpareBaseURL) && pop.SpareBaseURL != pop.BaseURL,
			"%q is not an absolute http or https URL that differs from base_url", pop.SpareBaseURL)
		f.at("probe_url").require(pop.ProbeURL == "" || isHTTPURL(pop.ProbeURL), "%q is not an absolute http or https URL", pop.ProbeURL)
		if pop.PricePerGB != 0 {
			requireRange(f.at("price_per_gb"), pop.PricePerGB, minDollars, maxPricePerGB)
		}
		if pop.CapacityKbps != 0 || pop.Headroom != 0 || pop.HeadroomKbps != 0 {
			const missing = "is missing or 0, but a declared PoP needs both capacity_kbps and headroom"
			f.at("capacity_kbps").require(pop.CapacityKbps != 0, missing)
			f.at("headroom").require(pop.Headroom != 0, missing)
			requireRange(f.at("capacity_kbps"), pop.CapacityKbps, 0, maxDeclaredKbps)
			requireRange(f.at("headroom"), pop.Headroom, 0, maxDeclaredHeadroom)
			requireRange(f.at("headroom_kbps"), pop.HeadroomKbps, 0, maxDeclaredKbps)
		}
	}
	for index, region := range v.Regions {
		isServed := hasStandardPop[region.Name] ||
			slices.ContainsFunc(region.Neighbors, func(neighbor string) bool { return hasStandardPop[neighbor] })
		v.root.at("regions", index).require(isServed,
			"neither region %q nor a neighbor has a standard-tier PoP in service", region.Name)
	}
}

func isHTTPURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
}
