package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/protocol/playback"
)

// findPop returns the PoP that request or the batch names, or else one with the request's host. If no PoP has that host, a
// token still shows that the sender's provider has served a session, even if its key is retired. isNamed is then false.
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
	holders := b.catalog.hosts.findHolders(request.Host)
	isNamed = len(holders) > 0
	if !isNamed && cdnlog.HasTokenSyntax(request.Token) && b.scope.IsLimited {
		for index := range t.Pops {
			if t.Deployment.Pops[index].Provider == b.scope.Provider {
				holders = append(holders, hostHolder{pop: topology.PopID(index)})
			}
		}
	}
	if len(holders) == 0 {
		return topology.NoPop, false, fmt.Errorf("host %q is in no PoP's base_url", request.Host)
	}
	// The line's time decides which PoP had the host.
	best := holders[0]
	for _, holder := range holders[1:] {
		order := b.rankPop(state, isValid, holder.pop) - b.rankPop(state, isValid, best.pop)
		if order == 0 {
			order = cmp.Or(cmp.Compare(holder.getUse(request.At), best.getUse(request.At)), cmp.Compare(t.Pops[holder.pop].Price, t.Pops[best.pop].Price))
		}
		if order >= 0 {
			best = holder
		}
	}
	pop = best.pop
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
