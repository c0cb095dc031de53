package ledger

import (
	"kiwara.example/steer/internal/config/topology"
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

// syncLogs exchanges the samples with the other replicas.
func (l *Ledger) syncLogs(now clock.Millis) { l.logs.SendChanges(now, &l.env) }

// countLogs gives the samples to the leader's meter, and reports whether a round may follow.
func (l *Ledger) countLogs(now clock.Millis) bool {
	l.leadership.recordUsage(now, &l.logs.Set)
	return true
}
