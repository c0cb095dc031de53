package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const termsRetention = settings.PriceRetention

// billingTerms are the prices and caps of one version of the settings.
type billingTerms struct {
	version uint64
	from    clock.Millis
	// prices and fees are indexed by PoP.
	prices       []money.Price
	fees         []money.RequestPrice
	budget       config.Budget
	channelCount int
	// mediaURLLifetime is that of spending.CostModel.
	mediaURLLifetime clock.Millis
	// rise is that of the costs with this version. It is nil if the element only dates a price.
	rise *spending.CostRise
	// lengthensWindow is the result of that function for this version. changesDeployment is false for the first version, and for one
	// that changes only overrides.
	lengthensWindow, changesDeployment bool
}

// termsHistory values bytes and windows by the settings of their own time. It is in ascending order of version, and its first
// element also holds for all earlier times. It is derived from the history of the settings, so no snapshot has it.
type termsHistory []billingTerms

// decodeTermsHistory returns the terms of the versions that were in force within termsRetention of the newest.
func decodeTermsHistory(versions []*message.Settings) (history termsHistory, err error) {
	versions = slices.DeleteFunc(slices.Clone(versions), func(version *message.Settings) bool { return version.DeploymentYaml == nil })
	versions = slices.CompactFunc(versions, func(a, b *message.Settings) bool { return bytes.Equal(a.DeploymentYaml, b.DeploymentYaml) })
	for len(versions) > 1 && versions[1].ChangedAtMs < versions[len(versions)-1].ChangedAtMs-int64(termsRetention) {
		versions = versions[1:]
	}
	var previous *settings.Settings
	for _, version := range versions {
		decoded, err := settings.Decode(version)
		if err != nil {
			return nil, fmt.Errorf("decode the prices of settings version %d: %w", version.Version, err)
		}
		history = history.appendVersion(previous, decoded)
		previous = decoded
	}
	return history, nil
}

// appendVersion returns a new history that ends with updated. previous is the version before it, or nil.
func (h termsHistory) appendVersion(previous, updated *settings.Settings) termsHistory {
	encoded := updated.GetMessage()
	next := billingTerms{version: encoded.Version, from: clock.Millis(encoded.ChangedAtMs), budget: updated.Topology.Deployment.Budget}
	previousModel, model := spending.NewCostModel(cmp.Or(previous, updated).Topology), spending.NewCostModel(updated.Topology)
	rise := previousModel.ComputeRise(model)
	if encoded.IsRecovered || encoded.PreviousVersion != 0 {
		// The audience of a receipt may already have the lower prices.
		rise.Repricing.DropCuts()
	}
	next.rise, next.mediaURLLifetime = &rise, model.MediaURLLifetime
	next.lengthensWindow = lengthensWindow(previousModel, model, next.from)
	next.changesDeployment = previous != nil && !bytes.Equal(previous.GetMessage().DeploymentYaml, encoded.DeploymentYaml)
	next.channelCount = len(updated.Topology.Channels)
	for _, pop := range updated.Topology.Pops {
		next.prices, next.fees = append(next.prices, pop.Price), append(next.fees, pop.RequestPrice)
	}
	for len(h) > 1 && h[1].from < next.from-termsRetention {
		h = h[1:]
	}
	h = slices.Clone(h)
	if encoded.IsRecovered {
		// The nodes have had these terms since the last change, and never those of the copies that a restore has made since.
		next.from = min(next.from, clock.Millis(updated.GetRevision().Rank))
		h = h[:max(min(1, len(h)), sort.Search(len(h), func(index int) bool { return h[index].from > next.from }))]
	}
	if len(h) > 0 {
		next.from = max(next.from, h[len(h)-1].from)
		if encoded.PreviousVersion != 0 {
			h = h.appendLostPrices(encoded.FormerPrices, next)
		}
	}
	return append(h, next)
}

// appendLostPrices raises the last terms of h to the prices of the versions that the log has lost before next. former dates their
// changes. After its last entry, the prices of next may have held at any time. It modifies h.
func (h termsHistory) appendLostPrices(former []*message.FormerPrices, next billingTerms) termsHistory {
	h[len(h)-1].fees = computeMaxPrices(h[len(h)-1].fees, next.fees)
	logged := h[len(h)-1]
	for _, replaced := range former {
		if until := clock.Millis(replaced.UntilMs); until > logged.from {
			h[len(h)-1].prices = computeMaxPrices(logged.prices, replaced.MicrosPerGb)
			later := logged
			later.from, later.rise = min(until, next.from), nil
			h = append(h, later)
		}
	}
	h[len(h)-1].prices = computeMaxPrices(logged.prices, next.prices)
	return h
}

// computeMaxPrices returns a copy of prices in which none is below the one that others has for its PoP.
func computeMaxPrices[P, T ~int64](prices []P, others []T) []P {
	prices = slices.Clone(prices)
	for pop := range min(len(prices), len(others)) {
		prices[pop] = max(prices[pop], P(others[pop]))
	}
	return prices
}

// raisePrices returns a history in which no price is below the one that former has for its time. The log may have lost the
// versions with those prices.
func (h termsHistory) raisePrices(former []*message.FormerPrices) termsHistory {
	h = slices.Clone(h)
	first := 0
	for _, replaced := range former {
		until := clock.Millis(replaced.UntilMs)
		last, _ := h.findRange(until, until)
		later := h[last]
		later.from, later.rise = until, nil
		h[last].from = min(h[last].from, until)
		h = slices.Insert(h, last+1, later)
		for index := first; index <= last; index++ {
			prices := make([]money.Price, max(len(h[index].prices), len(replaced.MicrosPerGb)))
			for pop := range prices {
				prices[pop] = h.getPrice(index, topology.PopID(pop))
			}
			for pop, price := range replaced.MicrosPerGb {
				prices[pop] = max(prices[pop], money.Price(price))
			}
			h[index].prices = prices
		}
		first = last + 1
	}
	return h
}

// findRange returns the indices [first, end) of the terms that were in force in [from, until), and at least at from.
func (h termsHistory) findRange(from, until clock.Millis) (first, end int) {
	first = len(h) - 1
	for first > 0 && h[first].from > from {
		first--
	}
	end = first + 1
	for end < len(h) && h[end].from < until {
		end++
	}
	return first, end
}

// getPrice returns the price of pop under the terms at index. A PoP that they lack has its first price.
func (h termsHistory) getPrice(index int, pop topology.PopID) money.Price {
	for int(pop) >= len(h[index].prices) {
		index++
	}
	return h[index].prices[pop]
}

// findHighestPrice returns the highest price of pop in [from, until), on any PoP's clock.
func (h termsHistory) findHighestPrice(pop topology.PopID, from, until clock.Millis) (highest money.Price) {
	first, end := h.findRange(from-spending.Guard, until+spending.Guard)
	for index := first; index < end; index++ {
		highest = max(highest, h.getPrice(index, pop))
	}
	return highest
}

// findPriceAt returns the price of pop at instant, and the time of the next terms.
func (h termsHistory) findPriceAt(pop topology.PopID, instant clock.Millis) (price money.Price, until clock.Millis) {
	index, end := h.findRange(instant, instant)
	if end == len(h) {
		return h.getPrice(index, pop), spending.Forever
	}
	return h.getPrice(index, pop), h[end].from
}

// listRises returns those since the settings with version.
func (h termsHistory) listRises(version uint64) (rises []*spending.CostRise) {
	for index := len(h) - 1; index >= 0 && h[index].version > version; index-- {
		if h[index].rise != nil {
			rises = append(rises, h[index].rise)
		}
	}
	return rises
}

// computeRiseFactor returns the most by which the current cost of a grant exceeds that under the settings with version.
func (h termsHistory) computeRiseFactor(version uint64) float64 {
	factor := 1.0
	for _, rise := range h.listRises(version) {
		factor *= rise.GetCreditFactor()
	}
	return factor
}

// findLastRise returns the version of the settings that last raised the cost of a grant, or 0.
func (h termsHistory) findLastRise() uint64 {
	for _, terms := range slices.Backward(h) {
		if terms.rise != nil && terms.rise.GetCreditFactor() > 1 {
			return terms.version
		}
	}
	return 0
}

// hasLengthenedWindow reports whether a version from instant on has done so.
func (h termsHistory) hasLengthenedWindow(instant clock.Millis) bool {
	return slices.ContainsFunc(h, func(terms billingTerms) bool { return terms.lengthensWindow && terms.from >= instant })
}

// findURLLifetime returns how long after now a media URL that has been issued can be valid.
func (h termsHistory) findURLLifetime(now clock.Millis) (lifetime clock.Millis) {
	until := now
	for _, terms := range slices.Backward(h) {
		lifetime = max(lifetime, until+terms.mediaURLLifetime-now)
		until = min(now, terms.from+recountLength)
	}
	return lifetime
}

// findVersionAt returns the version of the settings that was in force at instant.
func (h termsHistory) findVersionAt(instant clock.Millis) uint64 {
	index, _ := h.findRange(instant, instant)
	return h[index].version
}

// findHighestCap returns the highest cap that window had while it lasted.
func (h termsHistory) findHighestCap(windows topology.BudgetWindows, window topology.BudgetWindow) (highest money.Micros) {
	start := windows.StartOf(window)
	first, end := h.findRange(start, windows.StartOf(window+1))
	for _, terms := range h[first:end] {
		scheduled, _ := terms.budget.SplitSchedule(start.Time())
		highest = max(highest, money.FromDollars(scheduled.CapDollars))
	}
	return highest
}
