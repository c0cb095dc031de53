package oracle

import (
	"reflect"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
)

// tariff prices grants under all the versions of the settings that have equal prices, gates and channels.
type tariff struct{ *topology.Topology }

// refreshTariff follows the settings of edge, if it still runs.
func (w *budgetWatcher) refreshTariff(edge *edgeAccount) {
	if !edge.isRunning() {
		return
	}
	t := edge.process.GetNode().Settings().Topology
	if w.tariffs[t] == nil {
		w.tariffs[t] = &tariff{t}
		for other, known := range w.tariffs {
			if other != t && reflect.DeepEqual(t.Deployment.Pops, other.Deployment.Pops) && hasEqualCosts(t, other) {
				w.tariffs[t] = known
			}
		}
	}
	if w.tariffs[t] != edge.tariff {
		if edge.tariff != nil {
			w.tariffChangedAt = w.simulation.Cluster.Now()
		}
		edge.previousTariff, edge.tariff, edge.tariffFrom = edge.tariff, w.tariffs[t], w.simulation.Cluster.Now()
	}
}

func hasEqualCosts(a, b *topology.Topology) bool {
	return slices.EqualFunc(a.Pops, b.Pops, func(a, b topology.Pop) bool {
		return a.Price == b.Price && a.RequestPrice == b.RequestPrice && a.Gate == b.Gate
	}) &&
		slices.EqualFunc(a.Channels, b.Channels, func(a, b topology.Channel) bool { return slices.Equal(a.Renditions, b.Renditions) })
}

// isEnforced reports whether a module or a gate makes a player of kind on pop obey its grant.
func (t *tariff) isEnforced(kind player.Kind, pop topology.PopID) bool {
	return kind == player.Module || t.Pops[pop].Gate != ""
}

// computeRungRate returns the cost of a token bucket of rung.
func (t *tariff) computeRungRate(channel topology.ChannelID, pop topology.PopID, rung int) int64 {
	return int64(t.Channels[channel].ComputeRate(&t.Pops[pop], int64(t.Channels[channel].Renditions[rung].BucketBilledKbps)))
}

// computeLowestFloor returns the least that the player of s can spend on its PoP without a grant.
func (t *tariff) computeLowestFloor(s *sessionGrants) int64 {
	if s.lacksBucket {
		return int64(t.Channels[s.channel].ComputeRate(&t.Pops[s.pop], spending.ComputeRetryKbps(&t.Channels[s.channel])))
	}
	return t.computeRungRate(s.channel, s.pop, 0)
}

// computeHighestFloor returns the most of a grant's rate that is reserved outside the credit: the lowest rung with its retries and
// manifests, on the costliest PoP to which the player can fail over.
func (t *tariff) computeHighestFloor(s *sessionGrants) int64 {
	channel, price, fee := &t.Channels[s.channel], t.Pops[s.pop].Price, t.Pops[s.pop].RequestPrice
	kbps := int64(channel.Renditions[0].BucketBilledKbps)
	if s.mayLackBucket {
		kbps = max(kbps, spending.ComputeRetryKbps(channel))
	}
	if s.kind == player.Module {
		kbps += channel.ReloadBilledKbps
	}
	for _, pop := range t.Regions[s.cohort.Region()].Pops {
		if !t.Pops[pop].Premium {
			price, fee = max(price, t.Pops[pop].Price), max(fee, t.Pops[pop].RequestPrice)
		}
	}
	return int64(price)*kbps + int64(channel.ComputeFeeRate(fee))
}
