package ledger

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// findFirstOpenLogWindow returns the oldest window whose logs the successor of committed counts.
func findFirstOpenLogWindow(committed *message.MeterState, windows topology.BudgetWindows) topology.BudgetWindow {
	if committed.FirstOpenLogWindow != nil {
		return topology.BudgetWindow(*committed.FirstOpenLogWindow)
	}
	// Earlier releases deleted a window's samples 1 minute after it had been over for 16 windows or 2 hours.
	at := clock.Millis(committed.CheckpointMs) - clock.Minute
	return max(windows.WindowAt(at+clock.MaxSkew)-16, windows.WindowAt(at-2*clock.Hour))
}

// syncLogs deletes the samples that a committed round has counted for good, and exchanges the others with the replicas.
func (l *Ledger) syncLogs(now clock.Millis) {
	if l.state.model != nil && l.state.meter.CheckpointMs != 0 {
		windows := l.state.model.Topology.Windows
		l.logs.DeleteBefore(findFirstOpenLogWindow(l.state.meter, windows))
		if hasWindowToClose(l.state.meter, windows, now) {
			// The leader must learn that this replica has no samples.
			l.logs.PollLedgers(now)
		}
	}
	l.logs.SendChanges(now, &l.env)
}

// hasWindowToClose reports whether an open window of committed, or that of its checkpoint, no longer takes lines at now.
func hasWindowToClose(committed *message.MeterState, windows topology.BudgetWindows, now clock.Millis) bool {
	firstRetained := linesample.FindFirstRetainedWindow(now, windows)
	first, _ := searchWindows(committed.Windows, findFirstOpenLogWindow(committed, windows))
	end, _ := searchWindows(committed.Windows, firstRetained)
	return windows.WindowAt(clock.Millis(committed.CheckpointMs)) < firstRetained ||
		slices.ContainsFunc(committed.Windows[min(first, end):end], func(spend *message.WindowSpend) bool { return len(spend.DeclaredPops) > 0 })
}

// countLogs gives the samples to the leader's meter, and closes the windows of which it has every confirmed line. It returns
// false if the next round must wait for the other replicas' samples, because it may move their windows to the spend history.
func (l *Ledger) countLogs(now clock.Millis) bool {
	m := l.leadership.meter
	windows := m.model.Topology.Windows
	// An edge's clock may be behind this replica's by clock.MaxSkew, and a peer's ahead.
	completeAt := l.logs.findCompleteTime(now, &l.env) - 2*clock.MaxSkew
	if m.checkpoint != 0 && completeAt < now-clock.Minute && windows.WindowAt(now)-windows.WindowAt(m.checkpoint) > retainedWindowCount/2 {
		return false
	}
	l.leadership.recordUsage(now, &l.logs.Set)
	m.firstOpenLogWindow = max(m.firstOpenLogWindow, linesample.FindFirstRetainedWindow(completeAt, windows))
	return true
}
