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

// checkUngatedPops returns an error if next gives a region its first or a costlier standard PoP without a gate, and the cap does not
// pay for the manifests with which its present players could reach that. The loss of a gate or the rise of a price is never refused,
// because it may be a fact.
func (s *server) checkUngatedPops(base, next *settings.Settings) (err error) {
	before, after := spending.NewCostModel(base.Topology), spending.NewCostModel(next.Topology)
	if before.ComputeCostRise(after).LostGate > 1 {
		return nil
	}
	s.host.Do(func(now clock.Millis, n *node.Node) {
		var addedRate money.Rate
		if addedRate, err = sumExposedRate(now, n.GetStatusSnapshot().Statuses, before, after); addedRate == 0 {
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
				err = fmt.Errorf("the floors of its present players would then commit $%.2f of a cap of $%.2f; give the provider a gate, raise the cap, "+
					"or wait for a smaller audience", cost.Dollars(), limit.Dollars())
			}
		}
	})
	if err != nil {
		return huma.Error422UnprocessableEntity("nothing was changed, because a region would get its first or a costlier standard PoP without a gate, and " + err.Error())
	}
	return nil
}

// sumExposedRate returns the most by which the floors rise for the standard PoPs without a gate that their regions have only in after.
func sumExposedRate(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus, before, after *spending.CostModel) (rate money.Rate, err error) {
	for id, region := range before.Topology.Regions {
		var priorPrice money.Price
		for _, popID := range region.Pops {
			if pop := &before.Topology.Pops[popID]; pop.Gate == "" && !pop.Premium && !before.Topology.Deployment.Pops[popID].Retired {
				priorPrice = max(priorPrice, after.Topology.Pops[popID].Price)
			}
		}
		priceRise := after.RegionPrices[id].UngatedFallbackPrice - priorPrice
		if priceRise <= 0 {
			continue
		}
		for _, edge := range region.Edges {
			exposedKbps := statuses[edge].GetEdge().GetExposedKbps()
			if id >= len(exposedKbps) || now-clock.Millis(statuses[edge].CreatedAtMs) > nodestatus.MaxAge {
				return 0, fmt.Errorf("%s has not reported the players that could reach it; start or remove that edge first", edge)
			}
			rate += priceRise.RateAt(exposedKbps[id])
		}
	}
	return rate, nil
}
