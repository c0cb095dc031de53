package admin

import (
	"errors"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// checkUngatedPops returns an error if next removes a gate, or gives a region its first or a costlier standard PoP without one, and
// the cap does not pay for the manifests with which the present players could reach that. The rise of a price is never refused,
// because the operator does not choose it.
func (s *server) checkUngatedPops(base, next *settings.Settings) (err error) {
	before, after := spending.NewCostModel(base.Topology), spending.NewCostModel(next.Topology)
	s.host.Do(func(now clock.Millis, n *node.Node) {
		var addedRate money.Rate
		var isExposed bool
		if addedRate, isExposed, err = sumExposedRate(now, n.GetStatusSnapshot().Statuses, before, after); !isExposed {
			return
		}
		if addedRate += getLedger(n).SumUnreportedRise(after); addedRate == 0 {
			return
		}
		windows := next.Topology.Windows
		for window := windows.WindowAt(now); window <= windows.WindowAt(now)+1; window++ {
			limit, _ := next.GetCap(window)
			if window > windows.WindowAt(now) {
				limit = next.GetSustainableCap(window)
			}
			status, isKnown := getLedger(n).GetWindowStatus(window)
			if !isKnown {
				err = errors.New("the ledger has not counted the floors yet; try again")
				return
			}
			if cost := status.LowestCap + addedRate.CostOver(windows.StartOf(window+1)-max(now, windows.StartOf(window))+after.BucketDepth); cost > limit {
				err = fmt.Errorf("the floors of its present players would then commit up to $%.2f of a cap of $%.2f; give the provider a gate, raise the cap, "+
					"or wait for a smaller audience", cost.Dollars(), limit.Dollars())
			}
		}
	})
	if err != nil {
		return huma.Error422UnprocessableEntity("nothing was changed, because a region would get a PoP without a gate, and " + err.Error())
	}
	return nil
}

// sumExposedRate returns the most by which the sessions' floors rise for the PoPs without a gate that their regions have only in after.
// isExposed is false if there is no such PoP that could raise one.
func sumExposedRate(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus, before, after *spending.CostModel) (rate money.Rate, isExposed bool, err error) {
	for id, region := range before.Topology.Regions {
		// paidPrice is that of the floors that cover a manifest already. gatedPrice is 0 unless a PoP loses its gate.
		var paidPrice, gatedPrice money.Price
		for _, popID := range region.Pops {
			switch pop, updated := &before.Topology.Pops[popID], &after.Topology.Pops[popID]; {
			case before.Topology.Deployment.Pops[popID].Retired:
			case pop.Gate == "" && !pop.Premium:
				paidPrice = max(paidPrice, updated.Price)
			case pop.Gate != "" && updated.Gate == "":
				gatedPrice = max(gatedPrice, updated.Price, after.RegionPrices[id].UngatedFallbackPrice)
			}
		}
		priceRise := max(0, max(gatedPrice, after.RegionPrices[id].UngatedFallbackPrice)-paidPrice)
		if priceRise == 0 && gatedPrice == 0 {
			continue
		}
		isExposed = true
		for _, edge := range region.Edges {
			status := statuses[edge].GetEdge()
			if id >= min(len(status.GetExposedKbps()), len(status.GetGatedKbps())) || now-clock.Millis(statuses[edge].CreatedAtMs) > nodestatus.MaxAge {
				return 0, false, fmt.Errorf("%s has not reported the players that could reach it; start or remove that edge first", edge)
			}
			rate += priceRise.RateAt(status.ExposedKbps[id]) + gatedPrice.RateAt(status.GatedKbps[id])
		}
	}
	return rate, isExposed, nil
}
