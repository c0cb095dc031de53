// Package supervision is the control channel between a launcher and a process that it started with --supervised:
// JSON lines of Instructions on standard input, and of status on standard output. A process that was started in any
// other way has no such channel.
package supervision

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// Flag is the command-line flag that enables the channel.
const Flag = "--supervised"

// Instructions replace the previous ones completely.
type Instructions struct {
	// Origin is scenario time 0, and HistoryDirectory is where an edge records what it applies, or "". Only the
	// first Instructions set them.
	Origin           Instant `json:"origin"`
	HistoryDirectory string  `json:"history_directory"`
	Faults           Faults  `json:"faults"`
}

// Faults are the faults that a signal cannot inject.
type Faults struct {
	// BlockedPeers are the nodes to and from which all messages are dropped.
	BlockedPeers map[topology.NodeID]bool `json:"blocked_peers"`
	// BlockedRecipients and BlockedSenders lose only one direction.
	BlockedRecipients []topology.NodeID `json:"blocked_recipients"`
	BlockedSenders    []topology.NodeID `json:"blocked_senders"`
	// ClockOffset is added to the time of day.
	ClockOffset time.Duration `json:"clock_offset"`
}

// Instant is a reading of the machine's monotonic clock, which all its processes share and no clock step affects.
type Instant time.Duration

// NewInstant converts moment.
func NewInstant(moment time.Time) Instant {
	now, reading := readClocks()
	return reading + Instant(moment.Sub(now))
}

// Time converts i to a time that has a monotonic reading, for use with time.Since and time.Until.
func (i Instant) Time() time.Time {
	now, reading := readClocks()
	return now.Add(time.Duration(i - reading))
}

// readClocks repeats the readings if the process was descheduled between them.
func readClocks() (time.Time, Instant) {
	for {
		var reading unix.Timespec
		now := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
		if time.Since(now) < 100*time.Microsecond {
			return now, Instant(reading.Nano())
		}
	}
}

// Channel is the supervised process's end.
type Channel struct {
	// Initial is the first Instructions.
	Initial Instructions
	decoder *json.Decoder
	encoder *json.Encoder
}

// Open waits for the first Instructions on input.
func Open(input io.Reader, output io.Writer) (*Channel, error) {
	channel := &Channel{decoder: json.NewDecoder(input), encoder: json.NewEncoder(output)}
	if err := channel.decoder.Decode(&channel.Initial); err != nil {
		return nil, fmt.Errorf("read the launcher's instructions: %w", err)
	}
	return channel, nil
}

// Follow passes later faults to setFaults. The returned context ends when the launcher closes the channel or dies.
func (c *Channel) Follow(ctx context.Context, setFaults func(Faults)) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for {
			var instructions Instructions
			if c.decoder.Decode(&instructions) != nil {
				return
			}
			setFaults(instructions.Faults)
		}
	}()
	return ctx
}

// Report is one line of status.
type Report[Status any] struct {
	Usage  Usage  `json:"usage"`
	Status Status `json:"status"`
}

// NodeStatus is the status of a node. Its counts are totals since the start of the process.
type NodeStatus struct {
	// LedGroups are the shards that a controller leads, or group 0 on the ledger's leader.
	LedGroups       []topology.ShardID `json:"led_groups"`
	SettingsVersion uint64             `json:"settings_version"`
	// ReportCount is the number of reports that an edge has answered.
	ReportCount int64 `json:"report_count"`
	// EventCount is the number of reports that have reached an aggregator as their shard's primary.
	EventCount      int64 `json:"event_count"`
	SentBytes       int64 `json:"sent_bytes"`
	DroppedMessages int64 `json:"dropped_messages"`
}

// Usage is a process's resource use since its start.
type Usage struct {
	CPU           time.Duration `json:"cpu"`
	ResidentBytes int64         `json:"resident_bytes"`
	PeakBytes     int64         `json:"peak_bytes"`
}

// Send reports status with the process's resource use. An error means that the launcher is gone, which Follow signals.
func (c *Channel) Send(status any) {
	report := Report[any]{Usage: Usage{CPU: clock.MeasureCPU()}, Status: status}
	report.Usage.ResidentBytes, report.Usage.PeakBytes = measureMemory()
	_ = c.encoder.Encode(report)
}
