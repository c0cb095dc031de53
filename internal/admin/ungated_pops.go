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

// checkRaisedFloors returns an error if the cap does not pay for the floors that the present players would have under next. They rise if
// a gate is removed, a region gets its first or a costlier standard PoP without one, or a lowest rung or reload_kbps rises. The
// rise of a price is never refused, because the operator does not choose it.
func (s *server) checkRaisedFloors(base, next *settings.Settings) (err error) {
	before, after := spending.NewCostModel(base.Topology), spending.NewCostModel(next.Topology)
	s.host.Do(func(now clock.Millis, n *node.Node) {
		statuses := n.GetStatusSnapshot().Statuses
		exposedRate, isExposed, statusErr := sumExposedRate(now, statuses, before, after)
		addedRate, isRaised := sumBitrateRise(now, statuses, before, after)
		if err = statusErr; err != nil || !isExposed && !isRaised {
			return
		}
		if addedRate += exposedRate + getLedger(n).SumUnreportedRise(after); addedRate == 0 {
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
				err = fmt.Errorf("the floors of its present players would then commit up to $%.2f of a cap of $%.2f; raise the cap, or wait for a smaller audience",
					cost.Dollars(), limit.Dollars())
			}
		}
	})
	if err != nil {
		return huma.Error422UnprocessableEntity("nothing was changed, because a region would get a PoP without a gate, or a channel a higher lowest rung or reload_kbps, " +
			"and " + err.Error())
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

// sumBitrateRise returns the most by which the sessions' floors rise for the lowest rungs and the reloads of after. isRaised is false if
// no channel's do.
func sumBitrateRise(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus, before, after *spending.CostModel) (rate money.Rate, isRaised bool) {
	for id := range before.Topology.Channels {
		channel, updated := &before.Topology.Channels[id], &after.Topology.Channels[id]
		addedKbps := int64(updated.Renditions[0].BucketBilledKbps) - int64(channel.Renditions[0].BucketBilledKbps)
		if after.MediaURLLifetime > 0 {
			addedKbps += updated.ReloadBilledKbps - channel.ReloadBilledKbps
		}
		if addedKbps <= 0 {
			continue
		}
		isRaised = true
		for _, status := range statuses {
			if prices := status.GetEdge().GetFloorPrices(); id < len(prices) && now-clock.Millis(status.CreatedAtMs) <= nodestatus.MaxAge {
				rate += money.Price(prices[id]).RateAt(addedKbps)
			}
		}
	}
	return rate, isRaised
}
