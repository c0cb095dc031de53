package ledger

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// SpendRetention exceeds any 13 calendar months.
const SpendRetention = 400 * 24 * clock.Hour

// spendHistory is the metered spend of the windows that the meter no longer retains, in ascending order. Windows that
// start in the same UTC hour share a period, so its size does not depend on the length of a window.
type spendHistory []*message.SpendPeriod

func newSpendPeriod(windows topology.BudgetWindows, spend *message.WindowSpend) *message.SpendPeriod {
	window := topology.BudgetWindow(spend.Window)
	return &message.SpendPeriod{
		FromMs: int64(windows.StartOf(window)), UntilMs: int64(windows.StartOf(window + 1)),
		ProviderBytes: listMaxima(spend.ProviderBytes, spend.LoggedBytes), ProviderMicros: listMaxima(spend.ProviderMicros, spend.LoggedMicros),
		ChannelMicros: slices.Clone(spend.ChannelMicros), ProviderRequests: slices.Clone(spend.ProviderRequests),
	}
}

// addWindows adds the spend of closed windows, and drops the periods that are SpendRetention older than the newest.
func (h *spendHistory) addWindows(windows topology.BudgetWindows, closed []*message.WindowSpend) {
	periods := *h
	for _, spend := range closed {
		added := newSpendPeriod(windows, spend)
		index, found := slices.BinarySearchFunc(periods, added, func(a, b *message.SpendPeriod) int {
			return cmp.Compare(a.FromMs/int64(clock.Hour), b.FromMs/int64(clock.Hour))
		})
		if found {
			period := periods[index]
			period.FromMs = min(period.FromMs, added.FromMs)
			period.UntilMs = max(period.UntilMs, added.UntilMs)
			period.ProviderBytes = addElements(period.ProviderBytes, added.ProviderBytes)
			period.ProviderMicros = addElements(period.ProviderMicros, added.ProviderMicros)
			period.ProviderRequests = addElements(period.ProviderRequests, added.ProviderRequests)
			period.ChannelMicros = addElements(period.ChannelMicros, added.ChannelMicros)
		} else {
			periods = slices.Insert(periods, index, added)
		}
		for periods[0].UntilMs < added.FromMs-int64(SpendRetention) {
			periods = periods[1:]
		}
	}
	*h = periods
}

func addElements(sums, increments []int64) []int64 {
	sums = append(sums, make([]int64, max(0, len(increments)-len(sums)))...)
	for index, increment := range increments {
		sums[index] += increment
	}
	return sums
}

// listPeriods returns copies of the periods of h, and of the later ones of recent, that start in [from, until).
func (h *spendHistory) listPeriods(windows topology.BudgetWindows, recent []*message.WindowSpend, from, until clock.Millis) []*message.SpendPeriod {
	var selected []*message.SpendPeriod
	for _, period := range *h {
		if period.FromMs >= int64(from) && period.FromMs < int64(until) {
			selected = append(selected, proto.CloneOf(period))
		}
		from = max(from, clock.Millis(period.UntilMs))
	}
	for _, spend := range recent {
		if start := windows.StartOf(topology.BudgetWindow(spend.Window)); start >= from && start < until {
			selected = append(selected, newSpendPeriod(windows, spend))
		}
	}
	return selected
}

// ListSpendPeriods returns the metered spend of the periods that start in [from, until), in ascending order.
func (l *Ledger) ListSpendPeriods(from, until clock.Millis) []*message.SpendPeriod {
	current := l.state.history.GetCurrent()
	if current == nil {
		return nil
	}
	return l.state.spendHistory.listPeriods(current.Topology.Windows, l.ListSpend(), from, until)
}
