package ledger

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// Only an estimate divides an increment that spans two windows. If the PoP's lines put more of it in one window, that window counts
// its lines and the other its counter, and both have those bytes. So the lines move them. The counter's total and the bounds stay.

// recordUndatedBytes notes that byteCount of the metered bytes of id in window were sent at any time in [from, until).
func (m *meter) recordUndatedBytes(id topology.PopID, window topology.BudgetWindow, from, until clock.Millis, byteCount int64) {
	total, windows := findPopSpend(m.findWindow(window), id), m.model.Topology.Windows
	if total != nil && from < windows.StartOf(window) {
		total.PossiblyEarlierBytes += byteCount
	}
	if total != nil && until > windows.StartOf(window+1) {
		total.PossiblyLaterBytes += byteCount
	}
}

// redateByLogs gives key the undated bytes of the adjacent windows that its lines show, once its readings are complete.
func (m *meter) redateByLogs(key linesample.Key) {
	total := findPopSpend(m.findWindow(key.Window), key.Pop)
	if total.GetLoggedBytes() <= total.GetMeteredBytes() || min(m.pops[key.Pop].getReadAt(), m.checkpoint) < m.model.Topology.Windows.StartOf(key.Window+1) {
		return
	}
	if later := findPopSpend(m.findWindow(key.Window+1), key.Pop); later != nil {
		m.moveMeteredBytes(key.Window+1, key.Window, later, total, &later.PossiblyEarlierBytes, &total.PossiblyLaterBytes)
	}
	if earlier := findPopSpend(m.findWindow(key.Window-1), key.Pop); earlier != nil && !m.isClosedToLogs(key.Window-1) {
		m.moveMeteredBytes(key.Window-1, key.Window, earlier, total, &earlier.PossiblyLaterBytes, &total.PossiblyEarlierBytes)
	}
}

// moveMeteredBytes moves what target lacks of its lines, as far as source has it beyond its own lines and within sourceUndated. Later
// lines can move it back.
func (m *meter) moveMeteredBytes(sourceWindow, targetWindow topology.BudgetWindow, source, target *message.PopSpend, sourceUndated, targetUndated *int64) {
	byteCount := min(target.LoggedBytes-target.MeteredBytes, source.MeteredBytes-source.LoggedBytes, *sourceUndated)
	if byteCount <= 0 {
		return
	}
	share := float64(byteCount) / float64(source.MeteredBytes)
	micros, requestCount := int64(share*float64(source.MeteredMicros)), int64(share*float64(source.MeteredRequests))
	m.addPopSpend(sourceWindow, &message.PopSpend{Pop: source.Pop, MeteredBytes: -byteCount, MeteredMicros: -micros, MeteredRequests: -requestCount})
	m.addPopSpend(targetWindow, &message.PopSpend{Pop: source.Pop, MeteredBytes: byteCount, MeteredMicros: micros, MeteredRequests: requestCount})
	*sourceUndated, *targetUndated = *sourceUndated-byteCount, *targetUndated+byteCount
}
