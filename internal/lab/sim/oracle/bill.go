package oracle

import (
	"math"
	"reflect"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// bill prices each second's bytes of each PoP by the settings of that second.
type bill struct {
	initial *topology.Topology
	popIDs  map[string]topology.PopID
	// initialMicros is the cost at the initial prices, by scenario second and PoP.
	initialMicros [][]int64
	periods       []*settingsPeriod
	// committed has, for each window, the most that the ledger had committed when a change of prices or caps took effect.
	committed map[topology.BudgetWindow]money.Micros
}

// settingsPeriod is one version of the settings. It took effect at some time in the scenario seconds [earliest, latest].
type settingsPeriod struct {
	*settings.Settings
	earliest, latest int
	// firstVersion introduced the prices and caps. Settings is the last version that has them.
	firstVersion uint64
	// isCommitmentKnown means that bill.committed includes this version.
	isCommitmentKnown bool
}

func newBill(initial *topology.Topology, file *config.Deployment) *bill {
	b := &bill{initial: initial, popIDs: map[string]topology.PopID{}, committed: map[topology.BudgetWindow]money.Micros{}}
	for id, pop := range initial.Pops {
		b.popIDs[pop.Name] = topology.PopID(id)
	}
	b.periods = []*settingsPeriod{{Settings: settings.NewInitial(file), earliest: -1, latest: -1, isCommitmentKnown: true}}
	return b
}

func (b *bill) addRecord(record history.Record) {
	second := int(record.TimeMs / int64(clock.Second))
	for len(b.initialMicros) <= second {
		b.initialMicros = append(b.initialMicros, make([]int64, len(b.initial.Pops)))
	}
	b.initialMicros[second][b.popIDs[record.Pop]] += record.Micros
}

func (b *bill) hasChanges() bool { return len(b.periods) > 1 }

func (b *bill) getNewest() *settingsPeriod { return b.periods[len(b.periods)-1] }

// computePriceRise returns the highest factor, at least 1, by which a price that is certainly in force in second exceeds that of
// settingsVersion.
func (b *bill) computePriceRise(settingsVersion uint64, second int) float64 {
	newest, earlier := b.getNewest(), b.periods[0]
	for _, period := range b.periods {
		if period.firstVersion <= settingsVersion {
			earlier = period
		}
	}
	factor := 1.0
	for pop := 0; pop < min(len(earlier.Topology.Pops), len(newest.Topology.Pops)) && newest.latest < second; pop++ {
		factor = max(factor, float64(newest.Topology.Pops[pop].Price)/float64(earlier.Topology.Pops[pop].Price))
	}
	return factor
}

// multiplyRises returns the product of the highest rise of a price or a bitrate in each change after settingsVersion. The ledger raises
// the credit that was sold under that version by as much, and no later cut lowers it.
func (b *bill) multiplyRises(settingsVersion uint64) float64 {
	product := 1.0
	for index := 1; index < len(b.periods); index++ {
		if b.periods[index].firstVersion <= settingsVersion {
			continue
		}
		next := b.periods[index].Topology
		// A restore can lose a version that appended PoPs. The backup's version precedes that one.
		base := index - 1
		for len(b.periods[base].Topology.Pops) > len(next.Pops) {
			base--
		}
		rise := spending.NewCostModel(b.periods[base].Topology).ComputeRise(spending.NewCostModel(next))
		product *= rise.GetCreditFactor()
	}
	return product
}

// widenChanges returns a copy of b in which each change may have taken effect in the seconds that findRange returns for it.
func (b *bill) widenChanges(findRange func(second int) (before, after int)) *bill {
	widened := *b
	widened.periods = slices.Clone(b.periods)
	for index := 1; index < len(b.periods); index++ {
		period := *b.periods[index]
		period.earliest, _ = findRange(period.earliest)
		_, period.latest = findRange(period.latest)
		widened.periods[index] = &period
	}
	return &widened
}

// getRoundingError bounds the difference between two sums of the same bytes' costs.
func (b *bill) getRoundingError() float64 { return float64(2 * len(b.periods) * len(b.initial.Pops)) }

// observeSettings runs each second. Only the prices and caps that leader has applied are in force.
func (b *bill) observeSettings(now clock.Millis, leader *ledger.Ledger) {
	windows := b.initial.Windows
	last := b.getNewest()
	second := int(now / clock.Second)
	for _, encoded := range leader.GetHistory().Snapshot().Versions {
		if encoded.Version > last.Version && encoded.DeploymentYaml != nil {
			last = b.addVersion(encoded, second)
		}
	}
	var status message.NodeStatus
	leader.FillStatus(windows.Origin+now, &status)
	if last.isCommitmentKnown || status.Ledger.CommittedMicros == 0 {
		return
	}
	for window := range topology.BudgetWindow(horizonWindowCount) {
		window += windows.WindowAt(windows.Origin + now)
		current, _ := leader.GetWindowStatus(window)
		b.committed[window] = max(b.committed[window], current.Committed)
	}
	last.isCommitmentKnown = status.Ledger.RoundAtMs > int64(windows.Origin)+int64(last.latest)*int64(clock.Second)
}

// addVersion records a version that a leader has applied by second, and returns the last period.
func (b *bill) addVersion(encoded *message.Settings, second int) *settingsPeriod {
	last := b.getNewest()
	decoded, err := settings.Decode(encoded)
	if err != nil {
		panic(err) // The ledger has decoded the same version.
	}
	if hasEqualTerms(last.Topology, decoded.Topology) {
		last.Settings = decoded
		return last
	}
	changedAt := int((clock.Millis(encoded.ChangedAtMs) - b.initial.Windows.Origin) / clock.Second)
	next := &settingsPeriod{Settings: decoded, firstVersion: decoded.Version, earliest: min(changedAt, second) - 1, latest: max(changedAt, second) + 1}
	if encoded.PreviousVersion != 0 {
		// A restore has lost the time of the change.
		next.earliest = last.earliest
	}
	b.periods = append(b.periods, next)
	return next
}

func hasEqualTerms(a, b *topology.Topology) bool {
	return slices.EqualFunc(a.Pops, b.Pops, func(a, b topology.Pop) bool { return a.Price == b.Price }) &&
		reflect.DeepEqual(a.Deployment.Budget, b.Deployment.Budget) && slices.Equal(a.Channels[0].Ladder, b.Channels[0].Ladder)
}

// mayBeInForce reports whether the period at index may have been in force in second.
func (b *bill) mayBeInForce(index, second int) bool {
	return b.periods[index].earliest <= second && (index == len(b.periods)-1 || b.periods[index+1].latest >= second)
}

// sumLowest returns the least that all PoPs have billed in the scenario seconds [from, until).
func (b *bill) sumLowest(from, until int) (lowest float64) {
	for pop := range topology.PopID(len(b.initial.Pops)) {
		popLowest, _ := b.sumPopSeconds(pop, from, until)
		lowest += popLowest
	}
	return lowest
}

// sumPopSeconds returns the bounds of the bill of pop in [from, until). They differ only around a change of price.
func (b *bill) sumPopSeconds(pop topology.PopID, from, until int) (lowest, highest float64) {
	initialPrice := float64(b.initial.Pops[pop].Price)
	for second := max(0, from); second < min(until, len(b.initialMicros)); second++ {
		lowestPrice, highestPrice := math.Inf(1), 0.0
		for index, period := range b.periods {
			if b.mayBeInForce(index, second) {
				price := initialPrice
				if int(pop) < len(period.Topology.Pops) {
					price = float64(period.Topology.Pops[pop].Price)
				}
				lowestPrice, highestPrice = min(lowestPrice, price), max(highestPrice, price)
			}
		}
		lowest += float64(b.initialMicros[second][pop]) * (lowestPrice / initialPrice)
		highest += float64(b.initialMicros[second][pop]) * (highestPrice / initialPrice)
	}
	return lowest, highest
}

// findLimit returns the most that window may bill: its last cap, or what was already committed when the settings changed.
// isKnown is false until a round has followed the last change.
func (b *bill) findLimit(window topology.BudgetWindow) (limit money.Micros, isKnown bool) {
	end := int((b.initial.Windows.StartOf(window+1) - b.initial.Windows.Origin) / clock.Second)
	limit = b.committed[window]
	for index, period := range b.periods {
		if periodLimit, _ := period.GetCap(window); b.mayBeInForce(index, end-1) {
			limit = max(limit, periodLimit)
		}
	}
	return limit, b.getNewest().isCommitmentKnown
}
