package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
// rise of a price alone is never refused, because the operator does not choose it.
func (s *server) checkRaisedFloors(ctx context.Context, base, next *settings.Settings) (err error) {
	before, after := spending.NewCostModel(base.Topology), spending.NewCostModel(next.Topology)
	rise := before.ComputeCostRise(after)
	checkCap := func(now clock.Millis, n *node.Node) {
		statuses := n.GetStatusSnapshot().Statuses
		exposedRate, isExposed, statusErr := sumExposedRate(now, statuses, before, after)
		addedRate, isRaised := sumBitrateRise(now, statuses, before, after)
		if err = statusErr; err != nil || !isExposed && !isRaised {
			return
		}
		// The statuses and the ledger have the prices and the bitrates of base.
		priceFactor := slices.Max(rise.Pops)
		if isRaised {
			priceFactor = max(priceFactor, rise.Fallback)
		}
		addedRate = addedRate.Scale(priceFactor) + exposedRate.Scale(slices.Max(rise.Channels)) + getLedger(n).SumUnreportedRise(after)
		if addedRate == 0 {
			return
		}
		windows := next.Topology.Windows
		for window := windows.WindowAt(now); window <= windows.WindowAt(now)+1; window++ {
			limit, _ := next.GetCap(window)
			if window > windows.WindowAt(now) {
				limit = next.GetSustainableCap(window)
			}
			status, isKnown := getLedger(n).GetWindowStatus(window)
			if !isKnown || !areFloorsCounted(now, statuses, base) {
				err = errUncountedFloors
				return
			}
			cost := status.Spent + money.Micros(float64(status.LowestCap-status.Spent)*priceFactor)
			if cost += addedRate.CostOver(windows.StartOf(window+1) - max(now, windows.StartOf(window)) + after.BucketDepth); cost > limit {
				err = fmt.Errorf("the floors of its present players would then commit up to $%.2f of a cap of $%.2f; raise the cap, or wait for a smaller audience",
					cost.Dollars(), limit.Dollars())
			}
		}
	}
	_ = waitForCommit(ctx, func() bool {
		s.host.Do(checkCap)
		return !errors.Is(err, errUncountedFloors)
	})
	if err != nil {
		return huma.Error422UnprocessableEntity("nothing was changed, because a region would get a PoP without a gate, or a channel a higher lowest rung or reload_kbps, " +
			"and " + err.Error())
	}
	return nil
}

// recountDuration covers the delivery of new settings to an edge, the rest of its pass over the sessions, and one complete pass.
const recountDuration = 5 * clock.Second / 2

var errUncountedFloors = errors.New("the ledger has not counted the floors yet; try again")

// areFloorsCounted reports whether the last round and the statuses of the running edges have the floors of current.
func areFloorsCounted(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus, current *settings.Settings) (isCounted bool) {
	countedAtMs := current.GetMessage().ChangedAtMs + int64(recountDuration)
	for _, status := range statuses {
		isRunningEdge := status.GetEdge() != nil && now-clock.Millis(status.CreatedAtMs) <= nodestatus.MaxAge
		if isRunningEdge && (status.SettingsVersion < current.Version || status.CreatedAtMs < countedAtMs) {
			return false
		}
		isCounted = isCounted || status.GetLedger().GetRoundAtMs() >= countedAtMs
	}
	return isCounted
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
			addedKbps += spending.ComputeReloadRise(channel, updated)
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
