package demo

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const originCapacityKbps = 500_000

// Condition is the state of an origin.
type Condition string

// The conditions. A stopped origin reports nothing. The others go on reporting that they are healthy.
const (
	Healthy Condition = "healthy"
	// Throttled sends each response slower than the lowest rung.
	Throttled Condition = "throttled"
	// Hung accepts requests, and sends nothing.
	Hung Condition = "hung"
	// HungMidBody sends half of each segment, and then nothing. It serves manifests.
	HungMidBody Condition = "hung-mid-body"
	// Distant starts each response after firstByteDelay.
	Distant Condition = "distant"
	// Resetting closes the connection halfway through each response.
	Resetting Condition = "resetting"
	// Stopped refuses connections.
	Stopped Condition = "stopped"
)

var conditions = []Condition{Healthy, Throttled, Hung, HungMidBody, Distant, Resetting, Stopped}

// Request is one line of an origin's access log.
type Request struct {
	// UnixSeconds is the time at which the response ended.
	UnixSeconds float64 `json:"time"`
	Token       string  `json:"token"`
	Path        string  `json:"path"`
	// Kbps is the rung of a video segment, or 0.
	Kbps int `json:"kbps"`
	// Status is 0 if the gate refused the request, or held it until the player gave up.
	Status          int     `json:"status,string"`
	Bytes           int64   `json:"bytes"`
	DurationSeconds float64 `json:"duration"`
}

// GetTime returns the time at which the response ended.
func (r Request) GetTime() time.Time { return time.UnixMilli(int64(r.UnixSeconds * 1000)) }

// Origin is a PoP: nginx with the gate. Its methods are safe for concurrent use.
type Origin struct {
	Name, BaseURL string
	region        string
	server        nginxServer
	// upstreamURL is where nginx pulls the stream.
	upstreamURL string
	// delayRequest is nil, or a test's function that runs before the upstream answers a request.
	delayRequest atomic.Pointer[func(*http.Request)]

	mutex     sync.Mutex
	process   *Process
	condition Condition
	headroom  int64
	// logOffset is the length of the log that has been metered.
	logOffset       int64
	cumulativeBytes int64
	loadKbps        int64
	reportedAt      clock.Millis
}

func (o *Origin) getLogPath() string { return filepath.Join(o.server.directory, "steer.jsonl") }

func (o *Origin) getCondition() Condition {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.condition
}

// SetCondition starts, stops or impairs the origin.
func (o *Origin) SetCondition(condition Condition) (err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case !slices.Contains(conditions, condition):
		err = fmt.Errorf("condition %q is not one of %q", condition, conditions)
	case condition == Stopped && o.process != nil:
		o.process.Stop()
		o.process = nil
	case condition != Stopped && o.process == nil:
		o.process, err = o.server.start()
	}
	if err == nil {
		o.condition = condition
	}
	return err
}

// readLogFrom returns the complete lines after offset, parsed and as they are.
func (o *Origin) readLogFrom(offset int64) (requests []Request, lines []byte, err error) {
	file, err := os.Open(o.getLogPath())
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	lines, err = io.ReadAll(io.NewSectionReader(file, offset, 1<<62))
	if err != nil {
		return nil, nil, err
	}
	lines = lines[:bytes.LastIndexByte(lines, '\n')+1]
	for line := range bytes.Lines(lines) {
		var request Request
		if err := json.Unmarshal(line, &request); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", o.getLogPath(), err)
		}
		requests = append(requests, request)
	}
	return requests, lines, nil
}

// meter reads the log lines of the last second, and returns them with the PoP report. The report is nil while the
// origin is stopped.
func (o *Origin) meter(now time.Time) (report *telemetry.PopReport, lines []byte, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	requests, lines, err := o.readLogFrom(o.logOffset)
	o.logOffset += int64(len(lines))
	o.loadKbps = 0
	for _, request := range requests {
		o.cumulativeBytes += request.Bytes
		o.loadKbps += request.Bytes * 8 / 1000
	}
	if o.condition != Stopped {
		report = &telemetry.PopReport{
			At: clock.FromTime(now), MeteredAt: clock.FromTime(now), CapacityKbps: originCapacityKbps, LoadKbps: o.loadKbps,
			Headroom: o.headroom, CumulativeBytes: o.cumulativeBytes, PreviousAt: o.reportedAt,
		}
		o.reportedAt = report.At
	}
	return report, lines, err
}
