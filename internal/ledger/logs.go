package ledger

import (
	"maps"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// logTotals is what the CDN logs of declared PoPs show. Any line may be missing, so a total is a lower bound: it raises the
// spend, and refunds no charge. Every replica keeps the totals, so a new leader counts no line again.
type logTotals map[linesample.Key]*logTotal

type logTotal struct {
	lines     linesample.Total
	byteCount int64
	cost      money.Micros
}

func (totals logTotals) mergeSample(now clock.Millis, t *topology.Topology, received *message.LogSample) {
	maps.DeleteFunc(totals, func(key linesample.Key, _ *logTotal) bool { return !key.IsOpen(now, t.Windows) })
	key := linesample.Key{Window: topology.BudgetWindow(received.Window), Pop: topology.PopID(received.Pop)}
	if int(received.Pop) >= len(t.Pops) || !key.IsOpen(now, t.Windows) {
		return
	}
	if totals[key] == nil {
		totals[key] = &logTotal{}
	}
	total := totals[key]
	total.lines.MergeMessage(received)
	// Bytes that were counted earlier keep their cost, so a change of price applies only to the new ones.
	price := t.Pops[key.Pop].Price
	byteCount := total.lines.SumBytes()
	total.cost += price.CostOf(byteCount) - price.CostOf(total.byteCount)
	total.byteCount = byteCount
}

// recordLogs raises the logged spend of each window and provider to that of totals.
func (m *meter) recordLogs(totals logTotals) {
	t := m.model.Topology
	sums := map[topology.BudgetWindow][]logTotal{}
	for key, total := range totals {
		if int(key.Pop) < len(t.Pops) {
			sums[key.Window] = sliceutil.Extend(sums[key.Window], len(t.Deployment.Providers))
			sum := &sums[key.Window][t.Pops[key.Pop].Provider]
			sum.byteCount += total.byteCount
			sum.cost += total.cost
		}
	}
	for window, providers := range sums {
		spend := m.openWindow(window)
		spend.LoggedBytes = sliceutil.Extend(spend.LoggedBytes, len(providers))
		spend.LoggedMicros = sliceutil.Extend(spend.LoggedMicros, len(providers))
		for provider, sum := range providers {
			spend.LoggedBytes[provider] = max(spend.LoggedBytes[provider], sum.byteCount)
			spend.LoggedMicros[provider] = max(spend.LoggedMicros[provider], int64(sum.cost))
		}
	}
}

// computeLoggedSpend returns the spend of window that the logs show beyond the meters, and its part that the charges of the
// same providers already stand for.
func (m *meter) computeLoggedSpend(window topology.BudgetWindow) (logged, charged money.Fractional) {
	index, found := searchWindows(m.windows, window)
	if !found {
		return 0, 0
	}
	spend := m.windows[index]
	start := m.model.Topology.Windows.StartOf(window)
	for provider, micros := range spend.LoggedMicros {
		if provider < len(spend.ProviderMicros) {
			micros = max(0, micros-spend.ProviderMicros[provider])
		}
		var charges money.Fractional
		for id := range m.pops {
			if pop := &m.pops[id]; m.model.Topology.Pops[id].Provider == provider && pop.getMeteredAt() < m.checkpoint {
				charges += pop.charges.sumOverlapping(max(start, pop.getMeteredAt())-m.getLookback(), spending.Forever)
			}
		}
		logged += money.Fractional(micros)
		charged += min(money.Fractional(micros), charges)
	}
	return logged, charged
}

// recordUsage gives the meter totals, and the channels' costs since the previous round.
func (l *leadership) recordUsage(now clock.Millis, totals logTotals) {
	t := l.meter.model.Topology
	l.meter.recordLogs(totals)
	if count := min(len(l.channelMicros), len(t.Channels)); count > 0 {
		spend := l.meter.openWindow(t.Windows.WindowAt(now - checkpointDelay))
		spend.ChannelMicros = addElements(spend.ChannelMicros, l.channelMicros[:count])
	}
	l.channelMicros = nil
}

// listMaxima returns the higher of the metered and the logged value of each provider.
func listMaxima(metered, logged []int64) []int64 {
	maxima := sliceutil.Extend(append([]int64(nil), metered...), len(logged))
	for provider, value := range logged {
		maxima[provider] = max(maxima[provider], value)
	}
	return maxima
}
