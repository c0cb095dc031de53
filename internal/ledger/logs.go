package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// logEpoch marks the readings that the ledger takes from a log. They end charges and measure offsets, but the lines date the spend.
	logEpoch = math.MaxUint64
	// logReadingInterval evens out the batches of a PoP's servers.
	logReadingInterval = 20 * clock.Second
	// samplePartCount limits the readings that divide a window's sample, so that each increment has an error of about 4%.
	samplePartCount = 16
)

// recordLogs raises the logged bytes of each window and PoP to those of logs. Without a log_delay any line may be missing, so they raise
// the spend, and refund no charge. Every replica keeps logs, so a new leader counts no line again.
func (m *meter) recordLogs(now clock.Millis, logs *linesample.Set) {
	t := m.model.Topology
	totals := logs.SumBytes()
	m.logs, m.loggedBytes = logs, totals
	for _, key := range slices.SortedFunc(maps.Keys(totals), func(a, b linesample.Key) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Pop, b.Pop))
	}) {
		isOpen := key.Window <= t.Windows.WindowAt(now+clock.MaxSkew) && !m.isClosedToLogs(key.Window)
		counted := findPopSpend(m.findWindow(key.Window), key.Pop)
		if totals[key] > counted.GetLoggedBytes() && int(key.Pop) < len(t.Pops) && isOpen {
			added := m.sumLogsUntil(key, spending.Forever)
			added.LoggedBytes, added.LoggedMicros = added.LoggedBytes-counted.GetLoggedBytes(), added.LoggedMicros-counted.GetLoggedMicros()
			added.LoggedRequests = max(0, added.LoggedRequests-counted.GetLoggedRequests())
			m.addPopSpend(key.Window, added)
			m.fillGaps(key)
		}
		if isOpen && int(key.Pop) < len(t.Pops) {
			m.redateByLogs(key)
		}
	}
	for id := range topology.PopID(len(m.pops)) {
		if delay := m.findLogDelay(id); delay != 0 {
			m.readLog(id, now-delay)
		}
	}
	for _, spend := range m.windows {
		if window := topology.BudgetWindow(spend.Window); len(spend.DeclaredPops) > 0 && m.isClosedToLogs(window) {
			m.openWindow(window).DeclaredPops = nil
		}
	}
}

// findLogDelay returns 0 unless the log of id is its meter. A counter takes precedence, since a log may lack lines.
func (m *meter) findLogDelay(id topology.PopID) clock.Millis {
	t := m.model.Topology
	if counterAt := m.pops[id].counterAt; !t.Pops[id].IsDeclared || counterAt != 0 && m.checkpoint-counterAt <= maxMeterWait {
		return 0
	}
	return clock.FromDuration(t.Deployment.Providers[t.Pops[id].Provider].LogDelay)
}

// readLog queues a reading of id with its lines up to completeUntil, or up to its newest line if that is earlier.
func (m *meter) readLog(id topology.PopID, completeUntil clock.Millis) {
	pop, windows := &m.pops[id], m.model.Topology.Windows
	last, risenAt := pop.getLastReading(), pop.getRisenAt()
	for _, queued := range pop.queue {
		if last == nil || queued.CumulativeBytes != last.CumulativeBytes || changesSource(last, queued) {
			risenAt = clock.Millis(queued.MeteredAtMs)
		}
		last = queued
	}
	next := &message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(completeUntil), MeterEpoch: logEpoch}
	if last.GetMeterEpoch() == logEpoch {
		next.CumulativeBytes, next.CumulativeRequests = last.CumulativeBytes, last.CumulativeRequests
		// Without a later line the counter stands still, also while a sender works off a backlog.
		if readAt, newestAt := clock.Millis(last.MeteredAtMs), m.logs.FindNewestTime(id, windows); newestAt > readAt {
			if newestAt > completeUntil && completeUntil < readAt+m.findLogReadingInterval(id, readAt) {
				return
			}
			until := min(newestAt, completeUntil)
			next.MeteredAtMs = int64(until)
			for window := max(m.firstOpenLogWindow, windows.WindowAt(risenAt)); window <= windows.WindowAt(until); window++ {
				key := linesample.Key{Window: window, Pop: id}
				earlier, later := m.sumLogsUntil(key, risenAt), m.sumLogsUntil(key, until)
				next.CumulativeBytes += m.addSamplingError(key, later.LoggedBytes-earlier.LoggedBytes)
				next.CumulativeRequests += later.LoggedRequests - earlier.LoggedRequests
			}
		}
	}
	if next.MeteredAtMs > last.GetMeteredAtMs() {
		m.recordReading(next)
	}
}

// addSamplingError raises byteCount, which is a part of the lines of key, by two standard deviations. A deficit would count as departures,
// whose seats would be sold again.
func (m *meter) addSamplingError(key linesample.Key, byteCount int64) int64 {
	if byteCount == 0 {
		return 0
	}
	unsampledShare := max(0, 1-linesample.ExactCount/float64(m.logs.CountLines(key)))
	return byteCount + int64(2*math.Sqrt(unsampledShare*float64(byteCount)*float64(m.loggedBytes[key]-byteCount)/linesample.ExactCount))
}

// findLogReadingInterval returns the time from a log reading of id at readAt to the next.
func (m *meter) findLogReadingInterval(id topology.PopID, readAt clock.Millis) clock.Millis {
	windows := m.model.Topology.Windows
	key := linesample.Key{Window: windows.WindowAt(readAt), Pop: id}
	if m.loggedBytes[key] == 0 || m.logs.CountLines(key) <= linesample.ExactCount {
		return logReadingInterval
	}
	return max(logReadingInterval, (min(m.checkpoint, windows.StartOf(key.Window+1))-windows.StartOf(key.Window))/samplePartCount)
}

// sumLogsUntil returns the logged fields for the lines of key up to instant, at the prices and fees of their times.
func (m *meter) sumLogsUntil(key linesample.Key, instant clock.Millis) *message.PopSpend {
	start, end := m.model.Topology.Windows.StartOf(key.Window), m.model.Topology.Windows.StartOf(key.Window+1)
	sum, byteCount := &message.PopSpend{Pop: uint32(key.Pop)}, m.loggedBytes[key]
	if byteCount == 0 || instant <= start {
		return sum
	}
	// A log reading has the time of its newest line.
	until := min(instant, end-1) + 1
	for from := start; from < until; {
		price, fee, periodUntil := m.terms.findTariffPeriod(key.Pop, from)
		from = min(until, periodUntil)
		part := increment{fromBytes: sum.LoggedBytes, untilBytes: byteCount, fee: fee}
		if from < end {
			part.untilBytes = int64(float64(byteCount) * m.logs.EstimateShareBefore(key, from-start))
		}
		if fee > 0 {
			// The lines are divided as their bytes.
			linesPerByte := float64(m.logs.CountLines(key)) / float64(byteCount)
			part.fromRequests, part.untilRequests = int64(math.Round(linesPerByte*float64(part.fromBytes))), int64(math.Round(linesPerByte*float64(part.untilBytes)))
		}
		sum.LoggedBytes, sum.LoggedRequests = part.untilBytes, sum.LoggedRequests+part.untilRequests-part.fromRequests
		sum.LoggedMicros += int64(part.computeCost(price))
	}
	return sum
}

func (m *meter) isClosedToLogs(window topology.BudgetWindow) bool {
	return window < m.firstOpenLogWindow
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
	if pop.IsDeclared && m.isClosedToLogs(window) {
		return
	}
	if total := m.openPopSpend(window, topology.PopID(added.Pop)); total != nil {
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
