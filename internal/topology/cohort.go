package topology

import (
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
)

// CohortID packs a region (16 bits), an ISP index (12 bits) and a device class index (4 bits).
type CohortID uint32

// Limits of the CohortID encoding.
const (
	MaxISPCount         = 1 << 12
	MaxDeviceClassCount = 1 << 4
)

// NewCohortID packs region and the indices into Deployment.ISPs and Deployment.DeviceClasses.
func NewCohortID(region RegionID, isp, device int) CohortID {
	return CohortID(region)<<16 | CohortID(isp)<<4 | CohortID(device)
}

// Region returns the cohort's region.
func (c CohortID) Region() RegionID { return RegionID(c >> 16) }

// ISP returns the cohort's index into Deployment.ISPs.
func (c CohortID) ISP() int { return int(c>>4) % MaxISPCount }

// Device returns the cohort's index into Deployment.DeviceClasses.
func (c CohortID) Device() int { return int(c) % MaxDeviceClassCount }

// HasCohort reports whether each part of cohort is in range.
func (t *Topology) HasCohort(cohort CohortID) bool {
	return int(cohort.Region()) < len(t.Regions) && cohort.ISP() < len(t.Deployment.ISPs) &&
		cohort.Device() < len(t.Deployment.DeviceClasses)
}

// CohortsPerRegion returns the number of cohorts in each region.
func (t *Topology) CohortsPerRegion() int {
	return len(t.Deployment.ISPs) * len(t.Deployment.DeviceClasses)
}

// IndexInRegion returns a dense index of cohort, below CohortsPerRegion.
func (t *Topology) IndexInRegion(cohort CohortID) int {
	return cohort.ISP()*len(t.Deployment.DeviceClasses) + cohort.Device()
}

// ShardOf returns the shard of cohort and the cohort's index in Shard.Cohorts. A region's ISPs are dealt to its
// shards in turn, so the device classes of one ISP share a shard.
func (t *Topology) ShardOf(cohort CohortID) (shard ShardID, index int) {
	shards := t.Regions[cohort.Region()].Shards
	return shards[cohort.ISP()%len(shards)], cohort.ISP()/len(shards)*len(t.Deployment.DeviceClasses) + cohort.Device()
}

// FormatCohort returns the name region/isp/device.
func (t *Topology) FormatCohort(cohort CohortID) string {
	return t.Regions[cohort.Region()].Name + "/" + t.Deployment.ISPs[cohort.ISP()] + "/" +
		t.Deployment.DeviceClasses[cohort.Device()].Name
}

// FindCohort returns the cohort with the name region/isp/device.
func (t *Topology) FindCohort(name string) (CohortID, bool) {
	parts := strings.Split(name, "/")
	if len(parts) != 3 {
		return 0, false
	}
	region, hasRegion := t.FindRegion(parts[0])
	isp, hasISP := t.FindISP(parts[1])
	device := slices.IndexFunc(t.Deployment.DeviceClasses, func(d config.DeviceClass) bool { return d.Name == parts[2] })
	if !hasRegion || !hasISP || device < 0 {
		return 0, false
	}
	return NewCohortID(region, isp, device), true
}
