// Package audience assigns viewers to cohorts, from the names that the service gives or else from the client address
// and the User-Agent.
package audience

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/gaissmai/bart"
	"github.com/oschwald/maxminddb-golang/v2"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/topology"
)

// Viewer is what is known about a viewer. Every field is optional.
type Viewer struct {
	Region, ISP, Device string
	Address             netip.Addr
	UserAgent           string
}

// Resolver maps viewers to the cohorts that one edge serves. It is immutable and safe for concurrent use.
type Resolver struct {
	regions, isps, devices map[string]int
	defaultCohort          topology.CohortID
	prefixes               bart.Table[config.AddressPrefix]
	databases              []*maxminddb.Reader
	ispByASN               map[uint32]string
	regionByLocation       map[string]string
	userAgentRules         []config.UserAgentRule
}

// builtInUserAgentRules are ordered, because a television's User-Agent often contains "Android", and a tablet's "Mobile".
var builtInUserAgentRules = slices.Concat(
	buildRules("tv", "smart-tv", "smarttv", "hbbtv", "appletv", "apple tv", "android tv", "googletv", "bravia", "web0s",
		"roku", "crkey", "; aft", "playstation", "xbox"),
	buildRules("tablet", "ipad", "tablet", "silk/"),
	buildRules("mobile", "mobile", "iphone", "exoplayerlib", "androidxmedia3"),
	buildRules("tablet", "android"),
	buildRules("desktop", "windows nt", "macintosh", "x11"),
)

func buildRules(device string, substrings ...string) (rules []config.UserAgentRule) {
	for _, substring := range substrings {
		rules = append(rules, config.UserAgentRule{Contains: substring, Device: device})
	}
	return rules
}

// OpenDatabases opens the MMDB files that audience names. A reader is closed when it is no longer referenced.
func OpenDatabases(audience config.Audience) ([]*maxminddb.Reader, error) {
	var databases []*maxminddb.Reader
	for _, path := range audience.MMDBFiles {
		database, err := maxminddb.Open(path)
		if err != nil {
			return nil, fmt.Errorf("open %s of audience.mmdb_files: %w", path, err)
		}
		databases = append(databases, database)
	}
	return databases, nil
}

// NewResolver returns the resolver of an edge that serves regions, of which the first is the default.
func NewResolver(t *topology.Topology, regions []topology.RegionID, databases []*maxminddb.Reader) *Resolver {
	audience := t.Deployment.Audience
	r := &Resolver{
		regions: map[string]int{}, isps: map[string]int{}, devices: map[string]int{},
		databases: databases, ispByASN: audience.ISPByASN, regionByLocation: map[string]string{},
	}
	for _, region := range regions {
		r.regions[strings.ToLower(t.Regions[region].Name)] = int(region)
	}
	for index, name := range t.Deployment.ISPs {
		r.isps[strings.ToLower(name)] = index
	}
	for index, device := range t.Deployment.DeviceClasses {
		r.devices[strings.ToLower(device.Name)] = index
	}
	r.defaultCohort = topology.NewCohortID(regions[0],
		findFirst(r.isps, 0, audience.DefaultISP, "other"), findFirst(r.devices, 0, audience.DefaultDevice, "desktop"))
	for _, entry := range audience.Prefixes {
		r.prefixes.Insert(netip.MustParsePrefix(entry.Prefix), entry)
	}
	for location, region := range audience.RegionByLocation {
		r.regionByLocation[strings.ToUpper(location)] = region
	}
	for _, rule := range slices.Concat(audience.UserAgents, builtInUserAgentRules) {
		if _, isDefined := r.devices[strings.ToLower(rule.Device)]; isDefined {
			r.userAgentRules = append(r.userAgentRules, config.UserAgentRule{Contains: strings.ToLower(rule.Contains), Device: rule.Device})
		}
	}
	return r
}

// ResolveCohort returns the cohort of viewer. Each part that is unknown, and a region that the edge does not serve,
// takes its default.
func (r *Resolver) ResolveCohort(viewer Viewer) topology.CohortID {
	address := viewer.Address.Unmap().WithZone("")
	entry, _ := r.prefixes.Lookup(address)
	location := r.lookUpLocation(address)
	region := findFirst(r.regions, int(r.defaultCohort.Region()), viewer.Region, entry.Region,
		r.regionByLocation[location.formatSubdivision()], r.regionByLocation[location.Country.ISOCode])
	isp := findFirst(r.isps, r.defaultCohort.ISP(), viewer.ISP, entry.ISP, r.ispByASN[location.ASN])
	device := findFirst(r.devices, r.defaultCohort.Device(), viewer.Device, r.classifyUserAgent(viewer.UserAgent))
	return topology.NewCohortID(topology.RegionID(region), isp, device)
}

// findFirst returns the index of the first of names that indices has, in any letter case, or else fallback.
func findFirst(indices map[string]int, fallback int, names ...string) int {
	for _, name := range names {
		if index, found := indices[strings.ToLower(strings.TrimSpace(name))]; found {
			return index
		}
	}
	return fallback
}

func (r *Resolver) classifyUserAgent(userAgent string) string {
	userAgent = strings.ToLower(userAgent)
	for _, rule := range r.userAgentRules {
		if strings.Contains(userAgent, rule.Contains) {
			return rule.Device
		}
	}
	return ""
}

type isoEntity struct {
	ISOCode string `maxminddb:"iso_code"`
}

// location is the union of an address's records in all databases.
type location struct {
	ASN          uint32      `maxminddb:"autonomous_system_number"`
	Country      isoEntity   `maxminddb:"country"`
	Subdivisions []isoEntity `maxminddb:"subdivisions"`
}

func (l *location) formatSubdivision() string {
	if len(l.Subdivisions) == 0 {
		return ""
	}
	return l.Country.ISOCode + "-" + l.Subdivisions[0].ISOCode
}

func (r *Resolver) lookUpLocation(address netip.Addr) (found location) {
	if !address.IsValid() {
		return found
	}
	for _, database := range r.databases {
		// A failed lookup, such as that of an IPv6 address in an IPv4 database, leaves the viewer unknown.
		_ = database.Lookup(address).Decode(&found)
	}
	return found
}
