package cdnconfig

import (
	"errors"
	"fmt"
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
}

type edgeRegion struct {
	// Index is the first number in the name of each of the region's groups.
	Index int
	Edges []endpoint
}

// GetFirstEdge returns an edge, whose scheme all have.
func (p *playlistOrigins) GetFirstEdge() endpoint { return p.Regions[0].Edges[0] }

// FormatGroupPattern returns a regular expression that matches the names of the groups of p.Regions.
func (p *playlistOrigins) FormatGroupPattern() string {
	indexes := make([]string, len(p.Regions))
	for position, region := range p.Regions {
		indexes[position] = strconv.Itoa(region.Index)
	}
	return `g(?:` + strings.Join(indexes, "|") + `)-\d+-\d+-\d+`
}

// buildPlaylistOrigins returns the origins of the PoPs of servers.
func buildPlaylistOrigins(deployment *config.Deployment, secretsDirectory string, options Options, servers []server) (origins *playlistOrigins, err error) {
	if len(options.Edges) == 0 || options.Standby == nil {
		return nil, fmt.Errorf("provider %q has shared_playlists, so it needs --edges and --standby", options.Provider)
	}
	if options.Target != Nginx && slices.ContainsFunc(servers, func(s server) bool { return s.Pop != servers[0].Pop }) {
		return nil, fmt.Errorf("with shared_playlists, a configuration for %s serves one PoP; name it with --pop", options.Target)
	}
	origins = &playlistOrigins{PathPrefix: playlists.PathPrefix}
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
		isConfigured := func(pop topology.PopID) bool {
			return slices.ContainsFunc(servers, func(s server) bool { return s.Pop == t.Pops[pop].Name })
		}
		own := slices.Concat(edgesByRegion[region.Name], edgesByRegion[""])
		switch {
		case !slices.ContainsFunc(region.Pops, isConfigured):
		case len(own) == 0:
			return nil, fmt.Errorf("region %q has no URL, although its viewers may use this provider", region.Name)
		case scheme == "https" && slices.ContainsFunc(own, func(edge endpoint) bool { return edge.Hostname() != own[0].Hostname() }):
			return nil, fmt.Errorf("region %q has several host names, but a CDN verifies one; give its public name, which may have many addresses", region.Name)
		default:
			regions = append(regions, edgeRegion{Index: index, Edges: own})
		}
	}
	return regions, nil
}
