package config

import (
	"cmp"
	"slices"
	"time"
	_ "time/tzdata" // A container image may have no time zone database.
)

const (
	maxScheduleLength   = 1024
	maxMediaURLLifetime = 24 * time.Hour
)

// Budget is the hard spend cap.
type Budget struct {
	Window time.Duration `yaml:"window"`
	// Origin is the start of window 0. The zero value means the first midnight of 1970 in TimeZone.
	Origin time.Time `yaml:"origin,omitempty"`
	// TimeZone is an IANA name. It makes each 24 h window start at the local time of day of Origin. Empty means UTC.
	TimeZone string `yaml:"time_zone,omitempty"`
	// Realignments replace Origin and TimeZone from a later instant on. They are in ascending order.
	Realignments []Realignment `yaml:"realignments,omitempty"`
	CapDollars   float64       `yaml:"cap_dollars"`
	// TargetDollars is the spend per window that pacing aims at; the rest of the cap is a reserve. 0 means the cap.
	TargetDollars float64 `yaml:"target_dollars,omitempty"`
	// Schedule replaces CapDollars and TargetDollars in later windows. It is in ascending order. Read it with GetSchedule.
	Schedule []ScheduledCap `yaml:"schedule,omitempty"`
	// Next is a Schedule of one entry.
	Next *ScheduledCap `yaml:"next,omitempty"`
	// MediaURLLifetime is how long after a session's last report a provider without a gate still serves it. Read it with
	// GetMediaURLLifetime.
	MediaURLLifetime time.Duration `yaml:"media_url_lifetime,omitempty"`
	// ReservesWorstCase reserves the peak of each manifest without a gate until its media URLs expire, instead of the measured
	// audience. The bill then stays within the cap even if all departed viewers return. It is off because it refuses most joiners
	// of a long event; turn it on to prefer that to any excess. See journal/expiring-credit.md.
	ReservesWorstCase bool `yaml:"reserve_worst_case,omitempty"`
	// ExpectedAudience is an optional piecewise linear forecast for pacing.
	ExpectedAudience []AudiencePoint `yaml:"expected_audience,omitempty"`
}

// Realignment ends the window that contains At early, and starts the next one at At.
type Realignment struct {
	At       time.Time `yaml:"at"`
	TimeZone string    `yaml:"time_zone,omitempty"`
}

// ScheduledCap is the cap and target of the windows that start at or after From, until the next entry applies.
type ScheduledCap struct {
	From          time.Time `yaml:"from"`
	CapDollars    float64   `yaml:"cap_dollars"`
	TargetDollars float64   `yaml:"target_dollars,omitempty"`
}

// AudiencePoint is one point of the operator's audience forecast.
type AudiencePoint struct {
	At      time.Time `yaml:"at"`
	Viewers int       `yaml:"viewers"`
}

// MinWindow is the length of the shortest budget window.
const MinWindow = 10 * time.Second

// GetMediaURLLifetime returns MediaURLLifetime or, if that is unset, the longest valid one.
func (b *Budget) GetMediaURLLifetime() time.Duration {
	return cmp.Or(b.MediaURLLifetime, maxMediaURLLifetime)
}

// GetSchedule returns the scheduled caps in ascending order. The caller must not modify the result.
func (b *Budget) GetSchedule() []ScheduledCap {
	if b.Next != nil {
		return []ScheduledCap{*b.Next}
	}
	return b.Schedule
}

// SplitSchedule returns the cap of the window that starts at windowStart, and the entries that apply to later windows.
func (b *Budget) SplitSchedule(windowStart time.Time) (current ScheduledCap, later []ScheduledCap) {
	current = ScheduledCap{CapDollars: b.CapDollars, TargetDollars: b.TargetDollars}
	later = b.GetSchedule()
	for len(later) > 0 && !later[0].From.After(windowStart) {
		current = later[0]
		later = later[1:]
	}
	return current, later
}

// TrimSchedule makes the cap of the window that starts at windowStart the base cap, and keeps only later entries.
func (b *Budget) TrimSchedule(windowStart time.Time) {
	current, later := b.SplitSchedule(windowStart)
	b.CapDollars = current.CapDollars
	b.TargetDollars = current.TargetDollars
	b.Schedule = slices.Clone(later)
	b.Next = nil
}

func (v *validator) validateBudget() {
	budget := v.root.at("budget")
	requireRange(budget.at("window"), v.Budget.Window, MinWindow, 24*time.Hour)
	requireRange(budget.at("media_url_lifetime"), v.Budget.MediaURLLifetime, 0, maxMediaURLLifetime)
	v.validateTimeZone(budget.at("time_zone"), v.Budget.TimeZone)
	validateTimeSeries(budget.at("realignments"), "at", v.Budget.Realignments, func(f field, entry Realignment) time.Time {
		v.validateTimeZone(f.at("time_zone"), entry.TimeZone)
		f.at("at").require(entry.At.Nanosecond() == v.Budget.Origin.Nanosecond(), "must be a whole number of seconds from budget.origin")
		return entry.At
	})
	validateCap(budget, v.Budget.CapDollars, v.Budget.TargetDollars)
	if next := v.Budget.Next; next != nil {
		budget.at("next").require(len(v.Budget.Schedule) == 0, "cannot be combined with budget.schedule; make it an entry of that list")
		budget.at("next", "from").require(!next.From.IsZero(), "is required")
		validateCap(budget.at("next"), next.CapDollars, next.TargetDollars)
	}
	validateTimeSeries(budget.at("schedule"), "from", v.Budget.Schedule, func(f field, entry ScheduledCap) time.Time {
		validateCap(f, entry.CapDollars, entry.TargetDollars)
		return entry.From
	})
	validateTimeSeries(budget.at("expected_audience"), "at", v.Budget.ExpectedAudience, func(f field, point AudiencePoint) time.Time {
		requireRange(f.at("viewers"), point.Viewers, 0, maxViewerCount)
		return point.At
	})
}

// validateTimeSeries requires ascending times. validateEntry checks an entry's other fields, and returns its timeKey.
func validateTimeSeries[T any](list field, timeKey string, entries []T, validateEntry func(field, T) time.Time) {
	list.requireCount(len(entries), 0, maxScheduleLength)
	var previous time.Time
	for index, entry := range entries {
		instant := validateEntry(list.at(index), entry)
		list.at(index, timeKey).require(instant.After(previous), "is required, and must be later than the previous point")
		previous = instant
	}
}

func (v *validator) validateTimeZone(f field, name string) {
	if name == "" {
		return
	}
	_, err := time.LoadLocation(name)
	f.require(err == nil && name != "Local", "%q is not an IANA time zone such as Europe/London", name)
	f.require(v.Budget.Window == 24*time.Hour, "requires a budget.window of 24h, but it is %v", v.Budget.Window)
}

func validateCap(parent field, capDollars, targetDollars float64) {
	if f := parent.at("cap_dollars"); f.require(capDollars != 0, "is required, and must be above 0") &&
		requireRange(f, capDollars, minDollars, maxCapDollars) {
		requireRange(parent.at("target_dollars"), targetDollars, 0, capDollars)
	}
}
