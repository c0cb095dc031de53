package cdnconfig

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/runtime/pki"
)

// playlistOrigins are the servers from which a provider gets shared playlists before it asks the packager.
type playlistOrigins struct {
	// Regions has those whose viewers may use the configured PoPs.
	Regions []edgeRegion
	Standby endpoint
	// Token authorizes the requests to the edges.
	Token, PathPrefix string
	// RetryStatus is playlists.RetryStatus.
	RetryStatus int
}

type edgeRegion struct {
	// Index is the first number in the name of each of the region's groups.
	Index int
	Edges []endpoint
	// PopByPathway has, for each server that the region may use, the PoP whose ceilings apply.
	PopByPathway map[string]string
}

// GetPop returns the PoP of r in a configuration that cannot tell its servers apart.
func (r edgeRegion) GetPop() string {
	return r.PopByPathway[slices.Min(slices.Collect(maps.Keys(r.PopByPathway)))]
}

// GetFirstEdge returns an edge, whose scheme all have.
func (p *playlistOrigins) GetFirstEdge() endpoint { return p.Regions[0].Edges[0] }

// FormatGroupPattern returns a regular expression that matches the names of the groups of p.Regions.
func (p *playlistOrigins) FormatGroupPattern() string {
	return `g(?:` + p.FormatRegionPattern("") + `)-\d+-\d+-\d+`
}

// FormatRegionPattern returns a regular expression that matches the index of each region that may use pathway, or any if that is "".
func (p *playlistOrigins) FormatRegionPattern(pathway string) string {
	var indexes []string
	for _, region := range p.Regions {
		if pathway == "" || region.PopByPathway[pathway] != "" {
			indexes = append(indexes, strconv.Itoa(region.Index))
		}
	}
	return strings.Join(indexes, "|")
}

// buildPlaylistOrigins returns the origins of the PoPs of servers.
func buildPlaylistOrigins(deployment *config.Deployment, secretsDirectory string, options Options, servers []server) (origins *playlistOrigins, err error) {
	if len(options.Edges) == 0 || options.Standby == nil {
		return nil, fmt.Errorf("provider %q has shared_playlists, so it needs --edges and --standby", options.Provider)
	}
	if options.Target != Nginx && slices.ContainsFunc(servers, func(s server) bool { return s.Pop != servers[0].Pop }) {
		return nil, fmt.Errorf("with shared_playlists, a configuration for %s serves one PoP; name it with --pop", options.Target)
	}
	origins = &playlistOrigins{PathPrefix: playlists.PathPrefix, RetryStatus: playlists.RetryStatus}
	if origins.Standby, err = parseEndpoint(options.Standby.String()); err != nil {
		return nil, fmt.Errorf("--standby: %w", err)
	}
	if origins.Regions, err = listEdgeRegions(topology.New(deployment), options.Edges, servers); err != nil {
		return nil, fmt.Errorf("--edges: %w", err)
	}
	if options.Target == Varnish && (origins.Standby.Scheme == "https" || origins.GetFirstEdge().Scheme == "https") {
		return nil, errors.New("--edges or --standby has https, but Varnish has no TLS; name a local proxy with http://")
	}
	if options.Target == CloudFront && slices.ContainsFunc(origins.Regions, func(r edgeRegion) bool { return len(r.Edges) > 1 }) {
		return nil, errors.New("--edges has several URLs for a region, but a CloudFront origin has one; give its public name, which may have many addresses")
	}
	origins.Token, err = pki.ReadToken(secretsDirectory, pki.NewProviderCredential(options.Provider))
	return origins, err
}

// listEdgeRegions reads edges, each of the form URL or REGION=URL.
func listEdgeRegions(t *topology.Topology, edges []string, servers []server) (regions []edgeRegion, err error) {
	edgesByRegion := map[string][]endpoint{}
	var scheme string
	for _, text := range edges {
		separator := strings.LastIndexByte(text, '=')
		name := text[:max(separator, 0)]
		edge, err := parseEndpoint(text[separator+1:])
		if _, isRegion := t.FindRegion(name); err != nil || name != "" && !isRegion || edge.Directory != "" || scheme != "" && scheme != edge.Scheme {
			return nil, fmt.Errorf("%q is not URL or REGION=URL, with a region of the deployment, the scheme of the others, and no path", text)
		}
		scheme = edge.Scheme
		edgesByRegion[name] = append(edgesByRegion[name], edge)
	}
	for index, region := range t.Regions {
		popByPathway := map[string]string{}
		for _, s := range servers {
			if pop := findGroupPop(t, &region, s); pop != "" {
				popByPathway[s.Pathway] = pop
			}
		}
		own := slices.Concat(edgesByRegion[region.Name], edgesByRegion[""])
		switch {
		case len(popByPathway) == 0:
		case len(own) == 0:
			return nil, fmt.Errorf("region %q has no URL, although its viewers may use this provider", region.Name)
		case scheme == "https" && slices.ContainsFunc(own, func(edge endpoint) bool { return edge.Hostname() != own[0].Hostname() }):
			return nil, fmt.Errorf("region %q has several host names, but a CDN verifies one; give its public name, which may have many addresses", region.Name)
		default:
			regions = append(regions, edgeRegion{Index: index, Edges: own, PopByPathway: popByPathway})
		}
	}
	return regions, nil
}

// findGroupPop returns the PoP that a viewer of region means by the host of s, or "" if the region uses none with that host. Of several,
// it prefers one in the region, and then that of s.
func findGroupPop(t *topology.Topology, region *topology.Region, s server) (name string) {
	hasHost := func(baseURL string) bool {
		parsed, err := url.Parse(baseURL)
		return err == nil && parsed.Host == s.Host
	}
	bestRank := -1
	for _, id := range region.Pops {
		pop, rank := &t.Deployment.Pops[id], 0
		if pop.Region == region.Name {
			rank += 2
		}
		if pop.Name == s.Pop {
			rank++
		}
		if pop.Provider == s.provider && (hasHost(pop.BaseURL) || hasHost(pop.SpareBaseURL)) && rank > bestRank {
			name, bestRank = pop.Name, rank
		}
	}
	return name
}
