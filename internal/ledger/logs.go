package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// logEpoch marks the readings that the ledger takes from a log. They end charges and measure offsets, but the lines date the spend.
	logEpoch = math.MaxUint64
	// logReadingInterval evens out the batches of a PoP's servers.
	logReadingInterval = 20 * clock.Second
)

// recordLogs raises the logged bytes of each window and PoP to those of logs. Without a log_delay any line may be missing, so they raise
// the spend, and refund no charge. Every replica keeps logs, so a new leader counts no line again.
func (m *meter) recordLogs(now clock.Millis, logs *linesample.Set) {
	t := m.model.Topology
	totals := logs.SumBytes()
	for _, key := range slices.SortedFunc(maps.Keys(totals), func(a, b linesample.Key) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Pop, b.Pop))
	}) {
		isOpen := key.Window <= t.Windows.WindowAt(now+clock.MaxSkew) && !m.isClosedToLogs(key.Window)
		var counted *message.PopSpend
		if index, found := searchWindows(m.windows, key.Window); found {
			counted = findPopSpend(m.windows[index], key.Pop)
		}
		if byteCount := totals[key]; byteCount > counted.GetLoggedBytes() && int(key.Pop) < len(t.Pops) && isOpen {
			var requestCount int64
			fee := m.terms.findHighestFee(key.Pop, t.Windows.StartOf(key.Window), t.Windows.StartOf(key.Window+1))
			if fee > 0 {
				requestCount = max(logs.CountLines(key), counted.GetLoggedRequests())
			}
			micros := int64(m.computeLoggedCost(logs, key, byteCount) + fee.CostOf(requestCount))
			added := &message.PopSpend{Pop: uint32(key.Pop), LoggedBytes: byteCount - counted.GetLoggedBytes(), LoggedMicros: micros - counted.GetLoggedMicros()}
			added.LoggedRequests = requestCount - counted.GetLoggedRequests()
			if m.findLogDelay(key.Pop) != 0 {
				added.MeteredRequests = max(0, requestCount-counted.GetMeteredRequests())
				m.pops[key.Pop].loggedRequests += added.LoggedRequests
				added.MeteredBytes, added.MeteredMicros = max(0, byteCount-counted.GetMeteredBytes()), max(0, micros-counted.GetMeteredMicros())
				m.openWindow(key.Window).BoundMicros += added.MeteredMicros
				m.pops[key.Pop].loggedBytes += added.LoggedBytes
			}
			m.addPopSpend(key.Window, added)
		}
	}
	for id := range topology.PopID(len(m.pops)) {
		if delay := m.findLogDelay(id); delay != 0 {
			m.readLog(id, now-delay, logs)
		}
	}
	for _, spend := range m.windows {
		if window := topology.BudgetWindow(spend.Window); len(spend.DeclaredPops) > 0 && m.isClosedToLogs(window) {
			m.openWindow(window).DeclaredPops = nil
		}
	}
}

// findLogDelay returns 0 unless the log of id is its meter.
func (m *meter) findLogDelay(id topology.PopID) clock.Millis {
	t := m.model.Topology
	if !t.Pops[id].IsDeclared {
		return 0
	}
	return clock.FromDuration(t.Deployment.Providers[t.Pops[id].Provider].LogDelay)
}

// readLog takes readings of id from its lines. Each is dated by the newest line, and is queued once completeUntil has passed that.
func (m *meter) readLog(id topology.PopID, completeUntil clock.Millis, logs *linesample.Set) {
	pop := &m.pops[id]
	readings := slices.Concat(pop.readings, pop.queue, pop.logReadings)
	if len(readings) == 0 || readings[len(readings)-1].MeterEpoch != logEpoch {
		m.recordReading(&message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(completeUntil), MeterEpoch: logEpoch,
			CumulativeBytes: pop.loggedBytes, CumulativeRequests: pop.loggedRequests})
		return
	}
	next := proto.CloneOf(readings[len(readings)-1])
	var newestAt clock.Millis
	if pop.loggedBytes > next.CumulativeBytes {
		newestAt = logs.FindNewestTime(id, m.model.Topology.Windows)
	}
	switch readAt := clock.Millis(next.MeteredAtMs); {
	case newestAt > readAt && (newestAt >= readAt+logReadingInterval || newestAt <= completeUntil):
		next.MeteredAtMs, next.CumulativeBytes, next.CumulativeRequests = int64(newestAt), pop.loggedBytes, pop.loggedRequests
		pop.logReadings = append(pop.logReadings, next)
	case newestAt <= readAt && readAt < completeUntil:
		// The counter also stands still while a sender works off a backlog.
		next.MeteredAtMs = int64(completeUntil)
		pop.logReadings = append(pop.logReadings, next)
	}
	for ; len(pop.logReadings) > 0 && clock.Millis(pop.logReadings[0].MeteredAtMs) <= completeUntil; pop.logReadings = pop.logReadings[1:] {
		m.recordReading(pop.logReadings[0])
	}
}

// computeLoggedCost returns the cost of the byteCount that logs has for key, at the prices of the lines' times.
func (m *meter) computeLoggedCost(logs *linesample.Set, key linesample.Key, byteCount int64) (cost money.Micros) {
	start := m.model.Topology.Windows.StartOf(key.Window)
	first, end := m.terms.findRange(start, m.model.Topology.Windows.StartOf(key.Window+1))
	var pricedBytes int64
	for index := first + 1; index < end; index++ {
		if price := m.terms.getPrice(index-1, key.Pop); price != m.terms.getPrice(index, key.Pop) {
			earlierBytes := int64(float64(byteCount) * logs.EstimateShareBefore(key, m.terms[index].from-start))
			cost += computeCost(price, pricedBytes, earlierBytes)
			pricedBytes = earlierBytes
		}
	}
	return cost + computeCost(m.terms.getPrice(end-1, key.Pop), pricedBytes, byteCount)
}

func (m *meter) isClosedToLogs(window topology.BudgetWindow) bool {
	return window < m.firstOpenLogWindow
}

// findPopSpend returns nil if spend has no entry for pop.
func findPopSpend(spend *message.WindowSpend, pop topology.PopID) *message.PopSpend {
	if index := slices.IndexFunc(spend.DeclaredPops, func(entry *message.PopSpend) bool { return entry.Pop == uint32(pop) }); index >= 0 {
		return spend.DeclaredPops[index]
	}
	return nil
}

// addPopSpend adds what a meter or the logs show to the spend of window. The two overlap, so a PoP counts with the higher.
func (m *meter) addPopSpend(window topology.BudgetWindow, added *message.PopSpend) {
	pop := &m.model.Topology.Pops[added.Pop]
	spend := m.openWindow(window)
	addToProvider := func(totals *[]int64, amount int64) {
		*totals = sliceutil.Extend(*totals, pop.Provider+1)
		(*totals)[pop.Provider] += amount
	}
	if added.LoggedBytes > 0 {
		spend.LoggedBytes = listMaxima(spend.ProviderBytes, spend.LoggedBytes)
		spend.LoggedMicros = listMaxima(spend.ProviderMicros, spend.LoggedMicros)
	}
	addToProvider(&spend.ProviderBytes, added.MeteredBytes)
	addToProvider(&spend.ProviderMicros, added.MeteredMicros)
	addedBytes, addedMicros := added.MeteredBytes, added.MeteredMicros
	addRequests := func(count int64) {
		if count != 0 {
			addToProvider(&spend.ProviderRequests, count)
		}
	}
	addRequests(added.MeteredRequests)
	if pop.IsDeclared || added.LoggedBytes > 0 {
		if m.isClosedToLogs(window) {
			return
		}
		total := findPopSpend(spend, topology.PopID(added.Pop))
		if total == nil {
			total = &message.PopSpend{Pop: added.Pop}
			spend.DeclaredPops = append(spend.DeclaredPops, total)
		}
		previousBytes, previousMicros := selectHigherSpend(total)
		previousRequests := selectRequestCount(total)
		total.MeteredRequests += added.MeteredRequests
		total.LoggedRequests += added.LoggedRequests
		total.MeteredBytes += added.MeteredBytes
		total.MeteredMicros += added.MeteredMicros
		total.LoggedBytes += added.LoggedBytes
		total.LoggedMicros += added.LoggedMicros
		byteCount, micros := selectHigherSpend(total)
		addedBytes, addedMicros = byteCount-previousBytes, micros-previousMicros
		addRequests(selectRequestCount(total) - previousRequests - added.MeteredRequests)
	}
	if len(spend.LoggedBytes) > 0 || added.LoggedBytes > 0 {
		addToProvider(&spend.LoggedBytes, addedBytes)
		addToProvider(&spend.LoggedMicros, addedMicros)
	}
}

// selectHigherSpend returns the meter's figures unless the logs show more bytes. Only a meter prices each byte by its time.
func selectHigherSpend(total *message.PopSpend) (byteCount, micros int64) {
	if total.LoggedBytes > total.MeteredBytes {
		return total.LoggedBytes, max(total.LoggedMicros, total.MeteredMicros)
	}
	return total.MeteredBytes, total.MeteredMicros
}

// selectRequestCount returns the requests whose fees selectHigherSpend includes.
func selectRequestCount(total *message.PopSpend) int64 {
	if _, micros := selectHigherSpend(total); micros != total.MeteredMicros {
		return total.LoggedRequests
	}
	return total.MeteredRequests
}

// computeLoggedSpend returns the spend of window that the logs show beyond the meters, and its part that charges already stand for.
func (m *meter) computeLoggedSpend(window topology.BudgetWindow) (logged, charged money.Fractional) {
	index, found := searchWindows(m.windows, window)
	if !found || len(m.windows[index].LoggedMicros) == 0 {
		return 0, 0
	}
	spend := m.windows[index]
	start := m.model.Topology.Windows.StartOf(window)
	logged = money.Fractional(sumElements(listMaxima(spend.ProviderMicros, spend.LoggedMicros)) - sumElements(spend.ProviderMicros))
	// unassigned is the logs that a state without declared_pops has recorded. The charges of any PoP may stand for them.
	unassigned := logged
	var otherCharges money.Fractional
	for id := range m.pops {
		pop := &m.pops[id]
		var excess money.Fractional
		if total := findPopSpend(spend, topology.PopID(id)); total != nil {
			_, micros := selectHigherSpend(total)
			excess = money.Fractional(micros - total.MeteredMicros)
		}
		charges := m.sumUnmetered(pop.charges, start, pop.getMeteredAt())
		charged += min(excess, charges)
		otherCharges += max(0, charges-excess)
		unassigned -= excess
	}
	return logged, min(logged, charged+min(max(0, unassigned), otherCharges)+m.sumUnattributed(start))
}

func sumElements(values []int64) (sum int64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// recordUsage gives the meter logs, and the channels' costs since the previous round.
func (l *leadership) recordUsage(now clock.Millis, logs *linesample.Set) {
	t := l.meter.model.Topology
	l.meter.recordLogs(now, logs)
	if count := min(len(l.channelMicros), len(t.Channels)); count > 0 {
		window := t.Windows.WindowAt(now - checkpointDelay)
		spend := l.meter.openWindow(window)
		first, _ := l.meter.terms.findRange(t.Windows.StartOf(window), now)
		if s := &l.settlement; len(spend.ChannelMicros) == 0 && l.meter.terms[first].channelCount == 1 && len(s.budgets) > 0 && s.budgets[0].window == window {
			// No edge reports the cost of a single channel, which is the window's spend so far.
			spend.ChannelMicros = []int64{int64(s.spent - s.estimated + min(s.estimated, l.meter.estimateUnmeteredSpend(window)))}
		}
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
