package pushstream

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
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
	// minWriteInterval is the time after a write in which urgent commands collect. Any other waits for up to batchInterval.
	minWriteInterval = 50 * time.Millisecond
	batchInterval    = 2 * time.Second
	// maxQueuedBytes ends a stream whose edge does not read. It holds a command for each of 900,000 sessions.
	maxQueuedBytes  = 16 << 20
	maxProblemBytes = 4 << 10
)

// ErrInvalidReply is wrapped by the errors that are no failure of the connection.
var ErrInvalidReply = errors.New("invalid reply")

// stream is one connection to an edge.
type stream[Edge comparable] struct {
	edge Edge
	fail context.CancelCauseFunc
	// The edge's time was openedAtMs no earlier than sentAt.
	sentAt     time.Time
	openedAtMs int64
	// wakeUps is nil unless the stream takes commands. Subscriber.mutex guards commands.
	wakeUps  chan struct{}
	commands []byte
}

// Follow keeps a stream from edge open until ctx ends. It calls recordResult with nil at each sign of life, and with each failure.
func (s *Subscriber[Edge]) Follow(ctx context.Context, edge Edge, client *http.Client, baseURL string, recordResult func(error)) {
	for ctx.Err() == nil {
		streamContext, cancel := context.WithCancelCause(ctx)
		cancel(s.readStream(streamContext, &stream[Edge]{edge: edge, fail: cancel}, client, baseURL, recordResult))
		if ctx.Err() == nil {
			recordResult(fmt.Errorf("read the push stream: %w", context.Cause(streamContext)))
		}
		select {
		case <-ctx.Done():
		case <-time.After(reconnectInterval + rand.N(reconnectInterval)):
		}
	}
}

func (s *Subscriber[Edge]) openStream(ctx context.Context, source *stream[Edge], client *http.Client, baseURL string) (*http.Response, error) {
	var sentAt atomic.Pointer[time.Time]
	sentAt.Store(new(time.Now()))
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sentAt.Store(new(time.Now())) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, baseURL+gate.PushPath+"?pop="+url.QueryEscape(s.Pop), nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}}
	response, err := client.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	if response.StatusCode != http.StatusSwitchingProtocols && response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		problem, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
		return nil, fmt.Errorf("%w: status %d: %s", ErrInvalidReply, response.StatusCode, problem)
	}
	source.sentAt = *sentAt.Load()
	return response, nil
}

func (s *Subscriber[Edge]) readStream(ctx context.Context, source *stream[Edge], client *http.Client, baseURL string, recordResult func(error)) (err error) {
	watchdog := time.AfterFunc(pushTimeout, func() { source.fail(fmt.Errorf("no line for %v", pushTimeout)) })
	defer watchdog.Stop()
	response, err := s.openStream(ctx, source, client, baseURL)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer func() { source.fail(err) }()
	if connection, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		source.wakeUps = make(chan struct{}, 1)
		s.lock()
		s.streams[source.edge] = source
		s.mutex.Unlock()
		writing.Go(func() { s.writeCommands(ctx, source, connection) })
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(make([]byte, 16<<10), bufio.MaxScanTokenSize)
	lines.Split(splitLines)
	lines.Scan()
	if source.openedAtMs, err = strconv.ParseInt(lines.Text(), 10, 64); err != nil {
		return cmp.Or(lines.Err(), err)
	}
	recordResult(nil)
	for lines.Scan() {
		watchdog.Reset(pushTimeout)
		if len(lines.Bytes()) == 0 {
			recordResult(nil)
		} else if err := s.readLine(source, lines.Bytes()); err != nil {
			return err
		}
	}
	return cmp.Or(lines.Err(), io.EOF)
}

// splitLines is bufio.ScanLines without the incomplete line with which a lost connection can end.
func splitLines(data []byte, _ bool) (advance int, line []byte, err error) {
	return bufio.ScanLines(data, false)
}

func (s *Subscriber[Edge]) readLine(source *stream[Edge], line []byte) error {
	command, session, isQuery := ParseCommand(line)
	if isQuery = isQuery && command == Query; isQuery {
		line = line[CommandLength:]
		if !s.takeLine(source, session, true, line) || len(line) == 0 {
			return nil
		}
	}
	received := receivedGrant[Edge]{source, string(line), time.Now()}
	grant, err := s.verifyGrant(received.text)
	if err != nil {
		return err
	}
	if session, err = strconv.ParseUint(grant.Session, 16, 64); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidReply, err)
	}
	if isQuery || s.takeLine(source, session, false, line) {
		s.deliverGrant(received, grant)
	}
	return nil
}

func (s *Subscriber[Edge]) verifyGrant(text string) (gate.Grant, error) {
	grant, err := gate.VerifyGrant(text, s.Pop, s.GetKey())
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrInvalidReply, err)
	}
	return grant, err
}

// convertTime returns the gate's time for edgeMs on the edge's clock.
func (t *stream[Edge]) convertTime(edgeMs int64) time.Time {
	return t.sentAt.Add(time.Duration(edgeMs-t.openedAtMs) * time.Millisecond)
}

func (s *Subscriber[Edge]) deliverGrant(received receivedGrant[Edge], grant gate.Grant) {
	source := received.stream
	signedAt := source.convertTime(grant.SignedAtMs)
	lag := received.receivedAt.Sub(signedAt)
	s.OnPush(source.edge, grant, received.text, signedAt.Add(min(lag, 0)))
	if lag.Abs() > maxPushLag {
		source.fail(fmt.Errorf("a grant arrived %v after it was signed", lag))
	}
}

// queueCommand is called under Subscriber.mutex.
func (t *stream[Edge]) queueCommand(command Command, session uint64, isUrgent bool) {
	switch {
	case t.wakeUps == nil:
	case len(t.commands) > maxQueuedBytes:
		t.fail(fmt.Errorf("the edge has not read %d bytes of commands", len(t.commands)))
	default:
		t.commands = append(AppendCommand(t.commands, command, session), '\n')
		if isUrgent {
			select {
			case t.wakeUps <- struct{}{}:
			default:
			}
		}
	}
}

// writeCommands runs until ctx ends. The queries that start the next stream replace the commands that it has not written.
func (s *Subscriber[Edge]) writeCommands(ctx context.Context, target *stream[Edge], connection io.Writer) {
	defer func() {
		s.lock()
		defer s.mutex.Unlock()
		delete(s.streams, target.edge)
		target.commands = nil
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case <-target.wakeUps:
		case <-time.After(batchInterval):
		}
		s.lock()
		commands := target.commands
		target.commands = nil
		s.mutex.Unlock()
		if len(commands) == 0 {
			continue
		}
		if _, err := connection.Write(commands); err != nil {
			target.fail(err)
			return
		}
		time.Sleep(minWriteInterval)
	}
}
