package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/protocol/playback"
)

// findPop returns the PoP that request or the batch names, or else one with the request's host. If no PoP has that host, a
// valid token still shows that the sender's provider has served a session. isNamed is then false.
func (b *logBatch) findPop(state *playback.State, isValid bool, request *cdnlog.Request) (pop topology.PopID, isNamed bool, err error) {
	t := b.catalog.topology
	name := request.Pop
	if len(name) == 0 {
		name = b.popName
	}
	if len(name) == 0 && len(request.Host) == 0 {
		return topology.NoPop, false, errors.New("the line has no pop, host or absolute URL, and the request has no parameter pop")
	}
	if len(name) > 0 {
		pop, found := b.catalog.popByName[string(name)]
		if !found {
			return topology.NoPop, false, fmt.Errorf("pop %q is not a PoP of the deployment", name)
		}
		return pop, true, b.scope.Check(&t.Deployment.Pops[pop])
	}
	candidates := b.catalog.findPopsOfHost(request.Host)
	isNamed = len(candidates) > 0
	if !isNamed && isValid && b.scope.IsLimited {
		for index := range t.Pops {
			if t.Deployment.Pops[index].Provider == b.scope.Provider {
				candidates = append(candidates, topology.PopID(index))
			}
		}
	}
	if len(candidates) == 0 {
		return topology.NoPop, false, fmt.Errorf("host %q is in no PoP's base_url", request.Host)
	}
	pop = candidates[0]
	for _, candidate := range candidates[1:] {
		rank, bestRank := b.rankPop(state, isValid, candidate), b.rankPop(state, isValid, pop)
		retiredOrder := b.rankRetirement(state, isValid, candidate) - b.rankRetirement(state, isValid, pop)
		if cmp.Or(rank-bestRank, retiredOrder, cmp.Compare(t.Pops[candidate].Price, t.Pops[pop].Price)) >= 0 {
			pop = candidate
		}
	}
	return pop, isNamed, b.scope.Check(&t.Deployment.Pops[pop])
}

// rankPop orders the PoPs that share a host: the session's region, then the regions that it may use, then the sender's others.
func (b *logBatch) rankPop(state *playback.State, isValid bool, pop topology.PopID) int {
	t := b.catalog.topology
	switch region := state.Cohort.Region(); {
	case b.scope.IsLimited && t.Deployment.Pops[pop].Provider != b.scope.Provider:
		return 0
	case !isValid || int(region) >= len(t.Regions) || !slices.Contains(t.Regions[region].Pops, pop):
		return 1
	case t.Pops[pop].Region != region:
		return 2
	default:
		return 3
	}
}

// rankRetirement puts a retired PoP after its replacement, unless the session joined on it.
func (b *logBatch) rankRetirement(state *playback.State, isValid bool, pop topology.PopID) int {
	switch {
	case !b.catalog.topology.Deployment.Pops[pop].Retired:
		return 1
	case isValid && state.Path == pop:
		return 2
	default:
		return 0
	}
}

// findPopsOfHost takes a viewer's Host header, which may have any letter case, a final dot, and any port.
func (c *catalog) findPopsOfHost(host []byte) []topology.PopID {
	if pops, found := c.popsByHost[string(host)]; found {
		return pops
	}
	host = bytes.ToLower(host)
	if pops, found := c.popsByHost[string(host)]; found {
		return pops
	}
	if index := bytes.LastIndexByte(host, ':'); index > bytes.LastIndexByte(host, ']') {
		host = host[:index]
	}
	return c.popsByHost[string(bytes.Trim(host, ".[]"))]
}

// listHosts returns the host of baseURL with and without its port.
func listHosts(baseURL string) []string {
	parsed, err := url.Parse(strings.ToLower(string(cutOrigin([]byte(baseURL)))))
	if err != nil {
		return nil
	}
	return slices.Compact([]string{parsed.Host, parsed.Hostname()})
}

// addFormerHosts adds the hosts that late lines and earlier manifests still name, unless a PoP of the same region has had one since.
func (c *catalog) addFormerHosts() {
	for _, former := range slices.Backward(c.settings.GetMessage().GetFormerBaseUrls()) {
		pop, found := c.popByName[former.Pop]
		for _, host := range listHosts(former.Url) {
			pops := c.popsByHost[host]
			isReplaced := slices.ContainsFunc(pops, func(other topology.PopID) bool { return c.topology.Pops[other].Region == c.topology.Pops[pop].Region })
			if found && !isReplaced {
				c.popsByHost[host] = append(pops, pop)
			}
		}
	}
}
