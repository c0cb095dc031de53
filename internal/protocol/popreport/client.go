package popreport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/httpclient"
)

const (
	popRequestTimeout = time.Second
	popRetryInterval  = 100 * time.Millisecond
)

// Client delivers the reports of any number of PoPs to one pop-agent, in order, and retries after a failure.
type Client struct {
	// OnAck, which may be set before Run, receives each acknowledgement on the goroutine of Run.
	OnAck func(telemetry.PopReport, telemetry.AdvertAck)
	// OnLostAnswer likewise receives each report of a failed request that may have reached the agent.
	OnLostAnswer func(telemetry.PopReport)

	client *http.Client
	url    string
	logger *slog.Logger
	queue  chan []NamedReport

	mutex   sync.Mutex
	backlog telemetry.AgentBacklog
}

// NamedReport is a report with the name of its PoP.
type NamedReport struct {
	Name   string
	Report telemetry.PopReport
}

// NewClient returns a reporter for the pop-agent at baseURL. client needs the PoP credential.
func NewClient(client *http.Client, baseURL string, logger *slog.Logger) *Client {
	return &Client{client: client, url: baseURL + Path, logger: logger, queue: make(chan []NamedReport, MaxReportCount)}
}

// Enqueue queues reports without blocking. It drops them if MaxReportCount earlier calls are still queued.
func (r *Client) Enqueue(reports ...NamedReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, named := range reports {
		r.backlog.RecordQueued(named.Report.At)
	}
	select {
	case r.queue <- slices.Clone(reports):
	default:
	}
}

// ShouldFailOver returns UseStandby for a new report of the time at, which goes to r and to standby.
func (r *Client) ShouldFailOver(at clock.Millis, standby *Client) bool {
	return telemetry.ShouldUseStandby(at, r.getBacklog(), standby.getBacklog())
}

func (r *Client) getBacklog() telemetry.AgentBacklog {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.backlog
}

// Run delivers the queued reports until ctx is done.
func (r *Client) Run(ctx context.Context) {
	var pending []NamedReport
	wasFailing := false
	for ctx.Err() == nil {
		pending = r.collectReports(ctx, pending)
		if len(pending) == 0 {
			continue
		}
		count := min(len(pending), MaxReportCount)
		err := r.sendReports(ctx, pending[:count])
		if err == nil {
			pending = pending[count:]
			wasFailing = false
			r.mutex.Lock()
			r.backlog.RecordAnswer()
			r.mutex.Unlock()
			continue
		}
		if !wasFailing {
			r.logger.Warn("sending PoP reports failed; retrying", "error", err)
		}
		wasFailing = true
		select {
		case <-ctx.Done():
		case <-time.After(popRetryInterval):
		}
	}
}

// collectReports appends the queue to pending and drops expired reports. It blocks while both are empty.
func (r *Client) collectReports(ctx context.Context, pending []NamedReport) []NamedReport {
	for len(pending) == 0 || len(r.queue) > 0 {
		select {
		case <-ctx.Done():
			return nil
		case reports := <-r.queue:
			pending = append(pending, reports...)
		}
	}
	oldest := pending[len(pending)-1].Report.At - telemetry.MaxReportAge
	return slices.DeleteFunc(pending, func(named NamedReport) bool { return named.Report.At < oldest })
}

func (r *Client) sendReports(ctx context.Context, reports []NamedReport) error {
	var encoded popRequest
	for _, named := range reports {
		encoded.Reports = append(encoded.Reports, encodePopReport(named.Name, named.Report))
	}
	body, err := json.Marshal(encoded)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, popRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	var decoded popResponse
	if err := httpclient.PostForJSON(r.client, request, "application/json", &decoded); err != nil {
		if cause, isNetworkError := errors.AsType[*net.OpError](err); r.OnLostAnswer != nil && (!isNetworkError || cause.Op != "dial") {
			for _, named := range reports {
				r.OnLostAnswer(named.Report)
			}
		}
		return err
	}
	if len(decoded.Rejected) > 0 {
		r.logger.Warn("the pop-agent rejected PoP reports", "count", len(decoded.Rejected), "first_error", decoded.Rejected[0].Error)
	}
	for _, ack := range decoded.Acknowledged {
		if r.OnAck != nil && ack.Index >= 0 && ack.Index < len(reports) {
			r.OnAck(reports[ack.Index].Report, telemetry.AdvertAck{EffectiveAt: ack.EffectiveAtMs})
		}
	}
	return nil
}
