package sidecar

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"kiwara.example/steer/internal/gate"
)

const (
	// pushTimeout ends a stream that has missed several of the edge's heartbeats.
	pushTimeout       = 4 * time.Second
	reconnectInterval = 250 * time.Millisecond
	// maxPushLag is the largest difference between a grant's arrival and its time of signing on the gate's clock. Beyond it,
	// the stream has a backlog or a clock has drifted, and a new stream corrects both.
	maxPushLag = 2 * time.Second
)

// receivePushes keeps a push stream from edge open until ctx ends.
func (s *server) receivePushes(ctx context.Context, edge *node) {
	for ctx.Err() == nil {
		err := s.readPushStream(ctx, edge)
		if ctx.Err() == nil {
			edge.recordResult(fmt.Errorf("read the push stream: %w", err))
		}
		_ = sleep(ctx, reconnectInterval+rand.N(reconnectInterval))
	}
}

// readPushStream reads a line with the edge's time, and then lines that hold a signed grant or are empty.
func (s *server) readPushStream(ctx context.Context, edge *node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(pushTimeout, cancel)
	defer watchdog.Stop()
	sentAt := time.Now()
	response, err := s.openReply(ctx, edge, gate.PushPath+"?pop="+url.QueryEscape(s.options.Pop), http.StatusOK)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	lines.Scan()
	openedAtMs, err := strconv.ParseInt(lines.Text(), 10, 64)
	if err != nil {
		return cmp.Or(lines.Err(), err)
	}
	edge.recordResult(nil)
	for lines.Scan() {
		watchdog.Reset(pushTimeout)
		text := lines.Text()
		if text == "" {
			edge.recordResult(nil)
			continue
		}
		grant, err := gate.VerifyGrant(text, s.options.Pop, s.gate.Load().Key)
		if err != nil {
			return err
		}
		signedAt := sentAt.Add(time.Duration(grant.SignedAtMs-openedAtMs) * time.Millisecond)
		lag := time.Since(signedAt)
		s.sessions.findOrCreate(grant.Session).acceptPush(edge, grant, text, signedAt.Add(min(lag, 0)))
		if lag.Abs() > maxPushLag {
			return fmt.Errorf("a grant arrived %v after it was signed", lag)
		}
	}
	return cmp.Or(lines.Err(), io.EOF)
}

// acceptPush ignores a cut by an edge that the player has left, since that edge takes the missing reports for an outage.
func (s *session) acceptPush(edge *node, grant gate.Grant, text string, signedAt time.Time) {
	if last := s.edge.Load(); grant.Flags&gate.CutWithoutReport != 0 && last != nil && last != edge {
		return
	}
	s.edge.Store(edge)
	s.AcceptPush(grant, text, signedAt)
}
