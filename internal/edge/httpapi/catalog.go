package httpapi

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/signing"
)

// catalog is what the server derives from one version of the settings and the signing keys. It is immutable.
type catalog struct {
	settings *settings.Settings
	topology *topology.Topology
	self     topology.NodeID
	resolver *audience.Resolver
	proxies  audience.TrustedProxies
	// popByName and quotedPopNames avoid an allocation per request.
	popByName      map[string]topology.PopID
	quotedPopNames [][]byte
	// spareElements has the quoted name of each PoP's spare pathway and a comma, or nil.
	spareElements [][]byte
	// popNameByOrigin has an empty name for an origin that several PoPs share.
	popNameByOrigin map[string][]byte
	hosts           hostIndex
	probePaths      probePaths
	// channels is indexed by ChannelID.
	channels []channelCatalog
	// signer is nil, and signerErr says why, if signingKeys lacks a provider's key.
	signingKeys *signing.Keys
	signer      *signing.Signer
	signerErr   error
	served      servedTokens
}

func (c *catalog) isCurrent(options *Options) bool {
	return c.settings == options.GetSettings() && c.signingKeys == options.GetSigningKeys()
}

// getCatalog returns the catalog of the current settings.
func (s *Server) getCatalog() *catalog {
	if c := s.catalog.Load(); c.isCurrent(&s.options) {
		return c
	}
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if previous := s.catalog.Load(); !previous.isCurrent(&s.options) {
		next := newCatalog(&s.options)
		if next.signingKeys != previous.signingKeys {
			next.served.keysChangedAt = clock.FromTime(time.Now())
		} else if len(next.served.pops) == len(previous.served.pops) {
			next.served = previous.served
		}
		s.catalog.Store(next)
	}
	return s.catalog.Load()
}

func newCatalog(options *Options) *catalog {
	current, self := options.GetSettings(), options.Self
	t := current.Topology
	// An edge that the operator has removed from the deployment answers until it stops.
	regions := []topology.RegionID{0}
	if node := t.FindNode(self); node != nil {
		regions = node.RegionIDs
	}
	c := &catalog{
		settings: current, topology: t, self: self,
		resolver:  options.Databases.NewResolver(t, regions),
		proxies:   audience.NewTrustedProxies(t.Deployment.Audience),
		popByName: map[string]topology.PopID{}, popNameByOrigin: map[string][]byte{},
	}
	c.served.pops = make([]servedTimes, len(t.Pops))
	c.probePaths = newProbePaths(t.Deployment.Pops)
	c.signingKeys = options.GetSigningKeys()
	c.signer, c.signerErr = signing.NewSigner(t.Deployment, c.signingKeys)
	c.spareElements = make([][]byte, len(t.Pops))
	for index, pop := range t.Deployment.Pops {
		c.quotedPopNames = append(c.quotedPopNames, c.addPathway(topology.PopID(index), pop.Name, pop.BaseURL))
		if pop.SpareBaseURL != "" {
			c.spareElements[index] = append(c.addPathway(topology.PopID(index), pop.GetSpareName(), pop.SpareBaseURL), ',')
		}
	}
	c.hosts = newHostIndex(current)
	for index := range t.Channels {
		c.channels = append(c.channels, newChannelCatalog(&t.Channels[index]))
	}
	return c
}

// addPathway indexes one pathway of pop, and returns its name as JSON.
func (c *catalog) addPathway(pop topology.PopID, name, baseURL string) []byte {
	c.popByName[name] = pop
	origin := strings.ToLower(string(cutOrigin([]byte(baseURL))))
	if _, isShared := c.popNameByOrigin[origin]; isShared {
		c.popNameByOrigin[origin] = nil
	} else {
		c.popNameByOrigin[origin] = []byte(c.topology.Pops[pop].Name)
	}
	quoted, _ := json.Marshal(name)
	return quoted
}

// hasIdentifiers reports whether the identifiers in state exist here. Another edge can have newer settings.
func (c *catalog) hasIdentifiers(state *playback.State) bool {
	for _, pop := range [...]topology.PopID{state.Path, state.PreviousPath, state.PricedPath} {
		if pop != topology.NoPop && int(pop) >= len(c.topology.Pops) {
			return false
		}
	}
	return c.topology.HasCohort(state.Cohort) && int(state.Channel) < len(c.channels)
}

// findPathway returns the PoP named name if cohort may use it, or else topology.NoPop.
func (c *catalog) findPathway(cohort topology.CohortID, name []byte) topology.PopID {
	if pop, found := c.popByName[string(name)]; found && slices.Contains(c.topology.Regions[cohort.Region()].Pops, pop) {
		return pop
	}
	return topology.NoPop
}

// findPathOfURL returns the only PoP that has the origin of url, or topology.NoPop. isOfPop is false for the origin of
// another service, such as one for advertisements or licences.
func (c *catalog) findPathOfURL(cohort topology.CohortID, url []byte) (path topology.PopID, isOfPop bool) {
	name, isListed := c.popNameByOrigin[string(cutOrigin(url))]
	_, hasUnlistedPop := c.popNameByOrigin[""]
	return c.findPathway(cohort, name), isListed || hasUnlistedPop || !bytes.Contains(url, []byte("://"))
}

// cutOrigin returns the scheme and authority of url.
func cutOrigin(url []byte) []byte {
	_, authority, _ := bytes.Cut(url, []byte("://"))
	if length := bytes.IndexByte(authority, '/'); length >= 0 {
		return url[:len(url)-len(authority)+length]
	}
	return url
}

// findPeerURL returns the base URL of the next edge after this one in cohort's region that is among preferred, or else of the next
// one at all, or "" if there is no other.
func (c *catalog) findPeerURL(cohort topology.CohortID, preferred []topology.NodeID) (url string) {
	edges := c.topology.Regions[cohort.Region()].Edges
	selfIndex := slices.Index(edges, c.self)
	for offset := range edges {
		id := edges[(selfIndex+1+offset)%len(edges)]
		isPreferred := slices.Contains(preferred, id)
		if id == c.self || url != "" && !isPreferred || c.topology.FindNode(id).PublicAddress == "" {
			continue
		}
		if url = pki.BuildBaseURL(c.topology.FindNode(id).PublicAddress); isPreferred || len(preferred) == 0 {
			break
		}
	}
	return url
}

// IsTrustedProxy reports whether the current settings list address in audience.trusted_proxies.
func (s *Server) IsTrustedProxy(address netip.Addr) bool {
	return s.getCatalog().proxies.Contains(address)
}
