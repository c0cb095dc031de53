package topology

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
)

// BudgetWindow numbers the budget windows; window 0 starts at the budget's origin.
type BudgetWindow int64

// BudgetWindows divides time into budget windows.
type BudgetWindows struct {
	Origin, Length clock.Millis
}

func newBudgetWindows(budget config.Budget) BudgetWindows {
	windows := BudgetWindows{Length: clock.FromDuration(budget.Window)}
	if !budget.Origin.IsZero() {
		windows.Origin = clock.FromTime(budget.Origin)
	}
	return windows
}

// WindowAt returns the window that contains instant.
func (w BudgetWindows) WindowAt(instant clock.Millis) BudgetWindow {
	elapsed := instant - w.Origin
	if elapsed < 0 {
		elapsed -= w.Length - 1
	}
	return BudgetWindow(elapsed / w.Length)
}

// StartOf returns the first instant of window.
func (w BudgetWindows) StartOf(window BudgetWindow) clock.Millis {
	return w.Origin + clock.Millis(window)*w.Length
}
