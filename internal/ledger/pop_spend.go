package ledger

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// A PoP's spend in a window is the higher of its logs and its own bound: its readings, the final estimates for the gaps between them, and
// the charges since the last one. Some estimates name no PoP: the credit of an unreachable edge, and the bound that a resume has rebuilt.
// They stand for the bytes that any PoP's logs show beyond its own bound.

// computePopSpend returns what id adds to the bound of spend, whose window begins at start: its charges, or the excess of its logs over
// its part of that bound, whichever is higher.
func (m *meter) computePopSpend(id topology.PopID, spend *message.WindowSpend, start clock.Millis) (charges, excess money.Fractional) {
	pop := &m.pops[id]
	// The charges before the window's start stand for the tokens that it begins with.
	charges = m.sumUnmetered(pop.charges, start, pop.getMeteredAt())
	if pop.getMeteredAt() > start && m.checkpoint > start {
		charges += money.Fractional(pop.shortfall)
	}
	if total := findPopSpend(spend, id); total != nil {
		_, micros := selectHigherSpend(total)
		excess = money.Fractional(max(0, micros-max(total.BoundMicros, total.MeteredMicros)))
	}
	return charges, excess
}

// spendParts is the sum of computePopSpend and the estimates that name no PoP.
type spendParts struct {
	// bound is WindowSpend.BoundMicros. charges has the estimates that readings can still replace.
	bound, charges money.Fractional
	// logged is what the logs show beyond bound. overhead is its part beyond charges.
	logged, overhead money.Fractional
}

func (m *meter) sumSpendParts(window topology.BudgetWindow) spendParts {
	spend, start := m.findWindow(window), m.model.Topology.Windows.StartOf(window)
	parts := spendParts{bound: money.Fractional(spend.BoundMicros)}
	// unassigned is the logs that a state without declared_pops has recorded. The charges of any PoP may stand for them.
	unassigned := sumElements(listMaxima(spend.ProviderMicros, spend.LoggedMicros)) - sumElements(spend.ProviderMicros)
	for _, total := range spend.DeclaredPops {
		_, micros := selectHigherSpend(total)
		unassigned -= micros - total.MeteredMicros
	}
	var spareCharges money.Fractional
	for id := range topology.PopID(len(m.pops)) {
		charges, excess := m.computePopSpend(id, spend, start)
		parts.charges, spareCharges = parts.charges+charges, spareCharges+max(0, charges-excess)
		parts.logged, parts.overhead = parts.logged+excess, parts.overhead+max(0, excess-charges)
	}
	final, unattributed := money.Fractional(spend.UnattributedMicros), m.sumUnattributed(start)
	parts.charges += unattributed
	parts.logged = max(0, parts.logged+money.Fractional(max(0, unassigned))-final)
	parts.overhead = max(0, parts.overhead+max(0, money.Fractional(unassigned)-spareCharges)-final-unattributed)
	return parts
}

// computeSpend bounds the spend of window up to the checkpoint. estimated is the part that no meter confirms.
func (m *meter) computeSpend(window topology.BudgetWindow) (total, estimated money.Fractional) {
	parts := m.sumSpendParts(window)
	estimated = max(0, parts.charges+parts.overhead-parts.logged)
	return parts.bound + parts.logged + estimated, estimated
}

// computeLoggedSpend returns the spend of window that the logs show beyond its bound, and its part that charges already stand for.
func (m *meter) computeLoggedSpend(window topology.BudgetWindow) (logged, charged money.Fractional) {
	parts := m.sumSpendParts(window)
	return parts.logged, parts.logged - parts.overhead
}

// addBound adds micros of id to the bound of window.
func (m *meter) addBound(window topology.BudgetWindow, id topology.PopID, micros money.Micros) {
	m.openWindow(window).BoundMicros += int64(micros)
	if total := m.openPopSpend(window, id); total != nil {
		total.BoundMicros += int64(micros)
	}
}

// replaceUnattributed precedes addBound for micros that the final estimates for any PoP may already include.
func (m *meter) replaceUnattributed(window topology.BudgetWindow, micros money.Micros) {
	spend := m.openWindow(window)
	replaced := min(spend.UnattributedMicros, int64(max(0, micros)))
	spend.UnattributedMicros, spend.BoundMicros = spend.UnattributedMicros-replaced, spend.BoundMicros-replaced
}

// addUnattributed adds a final estimate for any PoP to the bound of window.
func (m *meter) addUnattributed(window topology.BudgetWindow, micros money.Micros) {
	spend := m.openWindow(window)
	spend.UnattributedMicros, spend.BoundMicros = spend.UnattributedMicros+int64(micros), spend.BoundMicros+int64(micros)
}

// findWindow returns the spend of window, which the caller must not modify.
func (m *meter) findWindow(window topology.BudgetWindow) *message.WindowSpend {
	if index, found := searchWindows(m.windows, window); found {
		return m.windows[index]
	}
	return &message.WindowSpend{Window: int64(window)}
}

// findPopSpend returns nil if spend has no entry for pop.
func findPopSpend(spend *message.WindowSpend, pop topology.PopID) *message.PopSpend {
	if index := slices.IndexFunc(spend.DeclaredPops, func(entry *message.PopSpend) bool { return entry.Pop == uint32(pop) }); index >= 0 {
		return spend.DeclaredPops[index]
	}
	return nil
}

// openPopSpend returns the entry of id in window for an update, or nil if no log line can change that spend.
func (m *meter) openPopSpend(window topology.BudgetWindow, id topology.PopID) *message.PopSpend {
	hasLogs := m.model.Topology.Pops[id].IsDeclared || m.loggedBytes[linesample.Key{Window: window, Pop: id}] > 0
	if !hasLogs || m.isClosedToLogs(window) {
		return nil
	}
	spend := m.openWindow(window)
	total := findPopSpend(spend, id)
	if total == nil {
		total = &message.PopSpend{Pop: uint32(id)}
		spend.DeclaredPops = append(spend.DeclaredPops, total)
	}
	return total
}
