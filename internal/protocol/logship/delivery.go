package logship

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/httpclient"
)

const (
	// maxBodyBytes and maxOpenBodyCount bound the memory for an edge that does not answer. The lookups have the rest of the 64
	// connections of a pki client.
	maxBodyBytes     = 1 << 20
	maxOpenBodyCount = 48
	requestTimeout   = 2 * time.Second
	retryInterval    = 500 * time.Millisecond
	// failureMemory is how long after a failed request an edge gets only the lines of its own sessions.
	failureMemory = 10 * clock.Second
)

// Edge is one edge, as one Router knows it.
type Edge struct {
	client  *http.Client
	baseURL string
	// next and check are what the next Flush sends.
	next  body
	check lookup
	// openBodyCount includes the bodies that wait for a retry.
	openBodyCount int
	// failedAt is the time of the last failure, or 0.
	failedAt clock.Millis
}

type body struct {
	text      []byte
	lineCount int64
}

// NewEdge returns the edge at baseURL. client has the provider's credential.
func NewEdge(client *http.Client, baseURL string) *Edge {
	return &Edge{client: client, baseURL: baseURL}
}

func (e *Edge) post(ctx context.Context, path, contentType string, text []byte, result any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.baseURL+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	return httpclient.PostForJSON(e.client, request, contentType, result)
}

func (e *Edge) isFailing(now clock.Millis) bool { return now-e.failedAt <= failureMemory }

func (r *Router) recordResult(edge *Edge, err error) {
	if err == nil || r.ctx.Err() != nil {
		return
	}
	now := readClock()
	if !edge.isFailing(now) {
		r.options.Logger.Warn("shipping log lines failed", "error", err)
	}
	edge.failedAt = now
}

// selectEdge returns a random edge that has room and is not excluded, if possible one that does not fail, or nil.
func (r *Router) selectEdge(now clock.Millis, excluded []*Edge) (selected *Edge) {
	edges := r.options.ListEdges()
	for _, index := range rand.Perm(len(edges)) {
		if edge := edges[index]; edge.openBodyCount < maxOpenBodyCount && !slices.Contains(excluded, edge) {
			if selected = edge; !edge.isFailing(now) {
				break
			}
		}
	}
	return selected
}

// sendBody starts the delivery of next, and empties it. edge is nil for any edge.
func (r *Router) sendBody(now clock.Millis, edge *Edge, next *body) {
	sent := *next
	if len(sent.text) == 0 {
		return
	}
	*next = body{text: make([]byte, 0, len(sent.text))}
	if edge == nil || r.options.IsDeclared && edge.openBodyCount == maxOpenBodyCount {
		edge = r.selectEdge(now, nil)
	}
	if edge == nil || edge.openBodyCount == maxOpenBodyCount {
		r.counts[Overflow] += sent.lineCount
		return
	}
	edge.openBodyCount++
	go r.deliver(edge, sent, now+telemetry.MaxWindow)
}

// deliver repeats sent until its lines are too old at staleAt. It never repeats it where it has timed out: an edge answers for a
// declared PoP only once the ledgers have stored the lines, and has used them for steering before. Spend is repeated at another
// edge, and counts once because the body is the same.
func (r *Router) deliver(edge *Edge, sent body, staleAt clock.Millis) {
	var timedOutEdges []*Edge
	for edge != nil {
		var result struct {
			FirstError string `json:"first_error"`
		}
		err := edge.post(r.ctx, logsPath, "application/jsonl", sent.text, &result)
		status, _ := errors.AsType[*httpclient.StatusError](err)
		// Every edge would refuse the same lines again.
		isFinal := err == nil || status != nil && status.StatusCode == http.StatusBadRequest
		if isFinal && err != nil {
			result.FirstError = err.Error()
		}
		if result.FirstError != "" && r.options.OnInvalidLines != nil {
			r.options.OnInvalidLines(result.FirstError)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timedOutEdges = append(timedOutEdges, edge)
		}
		if !isFinal {
			select {
			case <-r.ctx.Done():
			case <-time.After(retryInterval):
			}
		}
		r.mutex.Lock()
		r.recordResult(edge, err)
		edge.openBodyCount--
		switch now := readClock(); {
		case isFinal || now >= staleAt || r.ctx.Err() != nil:
			edge = nil
		case r.options.IsDeclared:
			edge = r.selectEdge(now, timedOutEdges)
		case len(timedOutEdges) > 0:
			edge = nil
		}
		switch {
		case edge != nil:
			edge.openBodyCount++
		case err == nil:
			r.counts[Delivered] += sent.lineCount
		default:
			r.counts[Failed] += sent.lineCount
		}
		r.mutex.Unlock()
	}
}
