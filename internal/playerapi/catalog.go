package playerapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"

	"kiwara.example/steer/internal/audience"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/numeric"
	"kiwara.example/steer/internal/pki"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// maxFallbackCount is the number of pathways listed after the first.
const maxFallbackCount = 3

// catalog is what the server derives from one version of the settings. It is immutable.
type catalog struct {
	settings  *settings.Settings
	topology  *topology.Topology
	self      topology.NodeID
	resolver  *audience.Resolver
	databases []*maxminddb.Reader
	proxies   audience.TrustedProxies
	// interval is the report interval, rounded up to the whole seconds of a TTL.
	interval clock.Millis
	// popByName and quotedPopNames avoid an allocation per request.
	popByName      map[string]topology.PopID
	quotedPopNames [][]byte
	// popNameByOrigin has an empty name for an origin that several PoPs share.
	popNameByOrigin map[string][]byte
	// limitsKbps are the bitrate limits that players receive, by rung.
	limitsKbps  []uint32
	limitsJSON  []byte
	cmsdHeaders [][]string
}

func (s *Server) openCatalog() error {
	current := s.options.GetSettings()
	databases, err := audience.OpenDatabases(current.Topology.Deployment.Audience)
	if err == nil {
		s.catalog.Store(newCatalog(current, s.options.Self, databases))
	}
	return err
}

// getCatalog returns the catalog of the current settings.
func (s *Server) getCatalog() *catalog {
	if c := s.catalog.Load(); c.settings == s.options.GetSettings() {
		return c
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if c := s.catalog.Load(); c.settings != s.options.GetSettings() {
		if err := s.openCatalog(); err != nil {
			s.options.Logger.Error("the previous MMDB files stay in use", "error", err)
			s.catalog.Store(newCatalog(s.options.GetSettings(), s.options.Self, c.databases))
		}
	}
	return s.catalog.Load()
}

func newCatalog(current *settings.Settings, self topology.NodeID, databases []*maxminddb.Reader) *catalog {
	t := current.Topology
	// An edge that the operator has removed from the deployment answers until it stops.
	regions := []topology.RegionID{0}
	if node := t.FindNode(self); node != nil {
		regions = node.RegionIDs
	}
	c := &catalog{
		settings: current, topology: t, self: self, databases: databases,
		resolver:  audience.NewResolver(t, regions, databases),
		proxies:   audience.NewTrustedProxies(t.Deployment.Audience),
		interval:  numeric.RoundUp(clock.FromDuration(t.Deployment.Player.ReportInterval), clock.Second),
		popByName: map[string]topology.PopID{}, popNameByOrigin: map[string][]byte{}, limitsKbps: computeLimits(t.Ladder),
	}
	for index, pop := range t.Pops {
		quoted, _ := json.Marshal(pop.Name)
		c.quotedPopNames, c.popByName[pop.Name] = append(c.quotedPopNames, quoted), topology.PopID(index)
		origin := strings.ToLower(string(cutOrigin([]byte(t.Deployment.Pops[index].BaseURL))))
		if _, isShared := c.popNameByOrigin[origin]; isShared {
			c.popNameByOrigin[origin] = nil
		} else {
			c.popNameByOrigin[origin] = []byte(pop.Name)
		}
	}
	c.limitsJSON, _ = json.Marshal(c.limitsKbps)
	for _, kbps := range c.limitsKbps {
		c.cmsdHeaders = append(c.cmsdHeaders, []string{fmt.Sprintf(`"steer";mb=%d`, kbps)})
	}
	return c
}

// computeLimits returns, for each rung, the bitrate halfway to the next one. A manifest states a variant's peak rate
// including audio, which is above the rung, and a limit below the lowest variant makes dash.js play the highest.
func computeLimits(ladder topology.Ladder) []uint32 {
	limits := make([]uint32, len(ladder))
	for rung, kbps := range ladder {
		limits[rung] = kbps + kbps/4
		if rung+1 < len(ladder) {
			limits[rung] = (kbps + ladder[rung+1]) / 2
		}
	}
	return limits
}

// findNearestRung maps the bitrate that a manifest states for a variant to its rung.
func (c *catalog) findNearestRung(kbps uint32) int {
	rung, _ := slices.BinarySearch(c.limitsKbps, kbps)
	return min(rung, len(c.limitsKbps)-1)
}

// hasIdentifiers reports whether the identifiers in state exist here. Another edge can have newer settings.
func (c *catalog) hasIdentifiers(state *playback.State) bool {
	for _, pop := range [...]topology.PopID{state.Path, state.PreviousPath, state.PricedPath} {
		if pop != topology.NoPop && int(pop) >= len(c.topology.Pops) {
			return false
		}
	}
	return c.topology.HasCohort(state.Cohort)
}

// findPathway returns the PoP named name if cohort may use it, or else topology.NoPop.
func (c *catalog) findPathway(cohort topology.CohortID, name []byte) topology.PopID {
	if pop, found := c.popByName[string(name)]; found && slices.Contains(c.topology.Regions[cohort.Region()].Pops, pop) {
		return pop
	}
	return topology.NoPop
}

// findPathOfURL returns the only PoP that has the origin of url, or topology.NoPop.
func (c *catalog) findPathOfURL(cohort topology.CohortID, url []byte) topology.PopID {
	return c.findPathway(cohort, c.popNameByOrigin[string(cutOrigin(url))])
}

// cutOrigin returns the scheme and authority of url.
func cutOrigin(url []byte) []byte {
	_, authority, _ := bytes.Cut(url, []byte("://"))
	if length := bytes.IndexByte(authority, '/'); length >= 0 {
		return url[:len(url)-len(authority)+length]
	}
	return url
}

// pathwayList is a PATHWAY-PRIORITY: distinct PoPs, best first.
type pathwayList struct {
	pops  [1 + maxFallbackCount]topology.PopID
	count int
}

func (l *pathwayList) add(pop topology.PopID) {
	if pop != topology.NoPop && l.count < len(l.pops) && !slices.Contains(l.pops[:l.count], pop) {
		l.pops[l.count] = pop
		l.count++
	}
}

// listPathways returns first and then the fallbacks: the lease's, and then the region's others in an order that
// differs by session. Players take a fallback without asking, so a premium PoP is never one, and the first is of
// another provider if there is one.
func (c *catalog) listPathways(now clock.Millis, state *playback.State, first topology.PopID, leasePops []uint32) (list pathwayList) {
	list.add(first)
	pops, candidates := c.topology.Pops, c.topology.Regions[state.Cohort.Region()].Pops
	start := int(state.Session % uint64(len(candidates)))
	addFallbacks := func(maxCount, excludedProvider int) {
		for index := 0; index < len(leasePops)+len(candidates) && list.count < maxCount; index++ {
			pop := candidates[(start+index)%len(candidates)]
			if index < len(leasePops) {
				pop = topology.PopID(leasePops[index])
			}
			if int(pop) < len(pops) && !pops[pop].Premium && pops[pop].Provider != excludedProvider && c.settings.IsPopAllowed(now, state.Cohort, pop) {
				list.add(pop)
			}
		}
	}
	if first != topology.NoPop {
		addFallbacks(2, pops[first].Provider)
	}
	if addFallbacks(len(list.pops), -1); list.count == 0 {
		list.add(candidates[start])
	}
	return list
}

// findSiblingURL returns the base URL of the edge after this one in cohort's region, or "" if there is no other.
func (c *catalog) findSiblingURL(cohort topology.CohortID) string {
	edges := c.topology.Regions[cohort.Region()].Edges
	selfIndex := slices.Index(edges, c.self)
	for offset := range edges {
		if id := edges[(selfIndex+1+offset)%len(edges)]; id != c.self && c.topology.FindNode(id).PublicAddress != "" {
			return pki.BuildBaseURL(c.topology.FindNode(id).PublicAddress)
		}
	}
	return ""
}
