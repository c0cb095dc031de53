package settings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// realignmentNotice is the time in which a new window boundary must reach all nodes.
const realignmentNotice = time.Minute

// capHorizon is how far ahead a scheduled cap limits the floors of today. It is the longest lifetime of a playback token.
const capHorizon = 7 * 24 * time.Hour

// The separators of the text of a cap calendar, as in "$400, then $900 from 2030-06-01T19:00:00Z". It is stored as
// Settings.FileCap.
const (
	entrySeparator = ", then "
	timeSeparator  = " from "
)

// GetCap returns the configured cap of window, and the spend that pacing aims at.
func (s *Settings) GetCap(window topology.BudgetWindow) (limit, target money.Micros) {
	current, _ := s.Topology.Deployment.Budget.SplitSchedule(s.Topology.Windows.StartOf(window).Time())
	return money.FromDollars(current.CapDollars), money.FromDollars(cmp.Or(current.TargetDollars, current.CapDollars))
}

// GetSustainableCap returns the most that a constant spend rate may cost in window, if it must also fit the cap of
// every later window within capHorizon, which may be lower or last longer.
func (s *Settings) GetSustainableCap(window topology.BudgetWindow) money.Micros {
	windows := s.Topology.Windows
	lengthRatio := float64(windows.StartOf(window+1)-windows.StartOf(window)) / float64(windows.GetMaxLength())
	return money.FromDollars(s.FindLowestCap(window).CapDollars * lengthRatio)
}

// FindLowestCap returns the first of the lowest caps from window on, within capHorizon. Its From is zero if that is the
// cap of window.
func (s *Settings) FindLowestCap(window topology.BudgetWindow) config.ScheduledCap {
	start := s.Topology.Windows.StartOf(window).Time()
	lowest, later := s.Topology.Deployment.Budget.SplitSchedule(start)
	lowest.From = time.Time{}
	for _, entry := range later {
		if entry.CapDollars < lowest.CapDollars && entry.From.Sub(start) <= capHorizon {
			lowest = entry
		}
	}
	return lowest
}

func formatAmounts(capDollars, targetDollars float64) string {
	if targetDollars == 0 {
		return fmt.Sprintf("$%v", capDollars)
	}
	return fmt.Sprintf("$%v with a target of $%v", capDollars, targetDollars)
}

func formatScheduledCap(entry config.ScheduledCap) string {
	return formatAmounts(entry.CapDollars, entry.TargetDollars) + timeSeparator + entry.From.UTC().Format(time.RFC3339)
}

func formatCap(deployment *config.Deployment) string {
	parts := []string{formatAmounts(deployment.Budget.CapDollars, deployment.Budget.TargetDollars)}
	for _, entry := range deployment.Budget.GetSchedule() {
		parts = append(parts, formatScheduledCap(entry))
	}
	return strings.Join(parts, entrySeparator)
}

// splitCapText is Budget.SplitSchedule for a result of formatCap.
func splitCapText(text string, windowStart time.Time) (currentAmounts string, laterEntries []string) {
	for part := range strings.SplitSeq(text, entrySeparator) {
		// Times in this format sort as text, and the base cap has the empty time.
		if amounts, from, _ := strings.Cut(part, timeSeparator); from <= windowStart.UTC().Format(time.RFC3339) {
			currentAmounts = amounts
		} else {
			laterEntries = append(laterEntries, part)
		}
	}
	return currentAmounts, laterEntries
}

// getWindowBounds returns the start and end of the window in which the draft is made.
func (d *Draft) getWindowBounds() (start, end time.Time) {
	windows := d.base.Topology.Windows
	window := windows.WindowAt(clock.Millis(d.next.ChangedAtMs))
	return windows.StartOf(window).Time(), windows.StartOf(window + 1).Time()
}

// insertScheduledCap adds entry to schedule, in place of one with the same time.
func insertScheduledCap(schedule []config.ScheduledCap, entry config.ScheduledCap) []config.ScheduledCap {
	index, found := slices.BinarySearchFunc(schedule, entry, func(a, b config.ScheduledCap) int { return a.From.Compare(b.From) })
	if found {
		return slices.Replace(schedule, index, index+1, entry)
	}
	return slices.Insert(schedule, index, entry)
}

// SetCap sets the cap from the current or the next window on, until the next scheduled cap. A nil targetDollars keeps
// the target's share of the cap.
func (d *Draft) SetCap(capDollars float64, targetDollars *float64, fromNextWindow bool) {
	budget := &d.Deployment.Budget
	start, end := d.getWindowBounds()
	budget.TrimSchedule(start)
	target := min(capDollars, money.FromDollars(budget.TargetDollars*capDollars/budget.CapDollars).Dollars())
	if targetDollars != nil {
		target = *targetDollars
	}
	remaining := budget.Schedule
	if fromNextWindow {
		_, remaining = budget.SplitSchedule(end)
		budget.Schedule = append([]config.ScheduledCap{{From: end, CapDollars: capDollars, TargetDollars: target}}, remaining...)
		if capDollars < budget.CapDollars {
			d.Notes = append(d.Notes, "joiners may wait from now on, because the lower cap must pay for each one who plays on until then")
		}
	} else {
		budget.CapDollars = capDollars
		budget.TargetDollars = target
	}
	if len(remaining) > 0 {
		d.Notes = append(d.Notes, fmt.Sprintf("the cap of %s stays scheduled", formatScheduledCap(remaining[0])))
	}
}

// mergeCaps is a three-way merge of cap calendars into file. The current cap and each scheduled one keep their
// running state, unless file differs in them from the last file applied. Both schedules must be trimmed.
func (d *Draft) mergeCaps(file, running *config.Budget) {
	start, _ := d.getWindowBounds()
	lastAmounts, lastEntries := splitCapText(d.next.FileCap, start)
	isCapEdited := !strings.HasPrefix(lastAmounts+" ", formatAmounts(file.CapDollars, 0)+" ")
	if formatAmounts(file.CapDollars, file.TargetDollars) == lastAmounts {
		file.TargetDollars = running.TargetDollars
	}
	if !isCapEdited {
		file.CapDollars = running.CapDollars
	}
	isInFile := map[string]bool{}
	merged := slices.Clone(running.Schedule)
	for _, entry := range file.Schedule {
		text := formatScheduledCap(entry)
		isInFile[text] = true
		if !slices.Contains(lastEntries, text) {
			merged = insertScheduledCap(merged, entry)
		}
	}
	file.Schedule = slices.DeleteFunc(merged, func(entry config.ScheduledCap) bool {
		text := formatScheduledCap(entry)
		return slices.Contains(lastEntries, text) && !isInFile[text]
	})
}

// requireFixedRealignments returns an error if next differs from s in a realignment up to now plus realignmentNotice.
func (s *Settings) requireFixedRealignments(next *topology.Topology, now clock.Millis) error {
	earliest := now.Time().Add(realignmentNotice)
	listFixed := func(t *topology.Topology) []config.Realignment {
		return slices.DeleteFunc(slices.Clone(t.Deployment.Budget.Realignments), func(r config.Realignment) bool { return r.At.After(earliest) })
	}
	isEqual := func(a, b config.Realignment) bool { return a.At.Equal(b.At) && a.TimeZone == b.TimeZone }
	if !slices.EqualFunc(listFixed(s.Topology), listFixed(next), isEqual) {
		return fmt.Errorf("budget.realignments: only entries after %s can be added, changed or removed", earliest.Format(time.RFC3339))
	}
	return nil
}

// requireStableWindows returns an error if next moves a window boundary that has passed or is about to, or makes a
// window too short.
func (d *Draft) requireStableWindows(next *topology.Topology) error {
	if err := d.base.requireFixedRealignments(next, clock.Millis(d.next.ChangedAtMs)); err != nil {
		return err
	}
	for index, entry := range next.Deployment.Budget.Realignments {
		start := next.Windows.StartOf(next.Windows.WindowAt(clock.FromTime(entry.At) - 1))
		if length := entry.At.Sub(start.Time()); length < config.MinWindow {
			return fmt.Errorf("budget.realignments[%d]: it shortens a window to %v, below the minimum of %v", index, length, config.MinWindow)
		}
	}
	return nil
}
