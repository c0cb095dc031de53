package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/yamlfile"
)

// EventType is the kind of an incident.
type EventType string

// The event types.
const (
	EventPopCapacity   EventType = "pop_capacity"
	EventPopDown       EventType = "pop_down"
	EventPeering       EventType = "peering"
	EventAccess        EventType = "access"
	EventSurge         EventType = "surge"
	EventTelemetryLoss EventType = "telemetry_loss"
	EventReportFlood   EventType = "report_flood"
	EventPause         EventType = "pause"
	EventBlackhole     EventType = "blackhole"
	EventSlowRequests  EventType = "slow_requests"
	EventFrozenReports EventType = "frozen_reports"
	EventSteeringLoss  EventType = "steering_loss"
	EventRejoin        EventType = "rejoin"
)

// UnmarshalText ignores letter case.
func (t *EventType) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(t, text) }

// Event is an incident in the simulated world. Pops and Cohorts are path.Match patterns.
type Event struct {
	At time.Duration `yaml:"at"`
	// For is the duration, or 0 for the rest of the scenario.
	For time.Duration `yaml:"for,omitempty"`
	// Ramp is the duration of the linear onset.
	Ramp      time.Duration `yaml:"ramp,omitempty"`
	Type      EventType     `yaml:"type"`
	Pops      string        `yaml:"pops,omitempty"`
	Cohorts   string        `yaml:"cohorts,omitempty"`
	Factor    *float64      `yaml:"factor,omitempty"`
	Silent    bool          `yaml:"silent,omitempty"`
	ErrorRate float64       `yaml:"error_rate,omitempty"`
	Fraction  float64       `yaml:"fraction,omitempty"`
	Delay     time.Duration `yaml:"delay,omitempty"`
}

// ChangesRate reports whether the event's factor applies to download rates.
func (e *Event) ChangesRate() bool { return e.Type == EventPeering || e.Type == EventAccess }

// AffectsLinks reports whether the event applies to the requests or the messages of players.
func (e *Event) AffectsLinks() bool {
	return e.ChangesRate() || e.Type == EventBlackhole || e.Type == EventSlowRequests || e.Type == EventSteeringLoss
}

// ComputeIntensity returns 0 outside the event, 1 once its ramp has ended, and the ramp's progress in between.
func (e *Event) ComputeIntensity(at time.Duration) float64 {
	elapsed := at - e.At
	switch {
	case elapsed < 0 || e.For > 0 && elapsed >= e.For:
		return 0
	case elapsed >= e.Ramp:
		return 1
	}
	return float64(elapsed) / float64(e.Ramp)
}

// ComputeFactor returns the event's multiplier at scenario time at, which is 1 outside the event.
func (e *Event) ComputeFactor(at time.Duration) float64 {
	target := 1.0
	if e.Factor != nil {
		target = *e.Factor
	} else if e.Type == EventPopDown {
		target = 0
	}
	return 1 + (target-1)*e.ComputeIntensity(at)
}

// FaultType is the kind of a process fault.
type FaultType string

// The fault types.
const (
	FaultKill      FaultType = "kill"
	FaultPause     FaultType = "pause"
	FaultPartition FaultType = "partition"
	FaultClockSkew FaultType = "clock_skew"
)

// UnmarshalText ignores letter case.
func (t *FaultType) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(t, text) }

// Disk is the state of a killed process's disk at its restart. The empty string means DiskKeep.
type Disk string

// The disk states.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	// DiskOld is the copy from OldDiskAge before the kill.
	DiskOld Disk = "old"
)

// UnmarshalText ignores letter case.
func (d *Disk) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(d, text) }

// OldDiskAge is the age of the copy that DiskOld restores.
const OldDiskAge = 30 * time.Second

// Fault is a failure of control-plane processes.
type Fault struct {
	At time.Duration `yaml:"at"`
	// For is the time until the fault is undone, or 0 if it never is.
	For     time.Duration `yaml:"for,omitempty"`
	Type    FaultType     `yaml:"type"`
	Targets []Target      `yaml:"targets,flow"`
	Disk    Disk          `yaml:"disk,omitempty"`
	// From limits a partition to the links between the targets and these roles.
	From []config.Role `yaml:"from,omitempty,flow"`
	// Direction limits a partition to the targets' outgoing or incoming messages.
	Direction Direction     `yaml:"direction,omitempty"`
	Offset    time.Duration `yaml:"offset,omitempty"`
	// A fault with a RepeatCount occurs that many times, one in each period of Every.
	Every       time.Duration `yaml:"every,omitempty"`
	RepeatCount int           `yaml:"times,omitempty"`
}

// ListStartTimes returns the start of each occurrence of f.
func (f *Fault) ListStartTimes() []time.Duration {
	startTimes := make([]time.Duration, max(f.RepeatCount, 1))
	for index := range startTimes {
		startTimes[index] = f.At + time.Duration(index)*f.Every
	}
	return startTimes
}

// Direction is that of the messages that a partition drops. The empty string means both.
type Direction string

// The directions, as seen from a fault's targets.
const (
	DirectionOutgoing Direction = "outgoing"
	DirectionIncoming Direction = "incoming"
)

// UnmarshalText ignores letter case.
func (d *Direction) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(d, text) }

// Target selects processes of one role: Count of them by the seed, or the leader.
type Target struct {
	Role  config.Role `yaml:"role"`
	Count TargetCount `yaml:"count,omitempty"`
	// Leader selects the leader of the ledger, or of the shard of the largest cohort.
	Leader bool `yaml:"leader,omitempty"`
	// Site limits Count to the processes of one site.
	Site string `yaml:"site,omitempty"`
	// Region limits Count to the edges of one region.
	Region string `yaml:"region,omitempty"`
	// Shard, unless it is nil, limits Count to the controllers that replicate the shard with this index.
	Shard *int `yaml:"shard,omitempty"`
}

// TargetCount is a number of processes, or CountAll.
type TargetCount int

// CountAll selects every process of a role.
const CountAll TargetCount = -1

// UnmarshalText accepts "all" or a positive integer.
func (c *TargetCount) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "all") {
		*c = CountAll
		return nil
	}
	count, err := strconv.Atoi(string(text))
	if err != nil || count < 1 {
		return fmt.Errorf("count %q is neither a positive integer nor all", text)
	}
	*c = TargetCount(count)
	return nil
}

// MarshalYAML is the inverse of UnmarshalText.
func (c TargetCount) MarshalYAML() (any, error) {
	if c == CountAll {
		return "all", nil
	}
	return int(c), nil
}
