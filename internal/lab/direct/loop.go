package direct

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/runtime/poller"
)

const (
	// tickInterval is the time for which the loop sleeps once it has no work. It adds up to that much to a measured latency.
	tickInterval = 5 * time.Millisecond
	// backlogPause is the time that a loop with more work leaves to the steps and the handshakes, after each tickInterval.
	backlogPause = time.Millisecond
	// maxBatchLength bounds the reads, and the sends, for which the loop holds Client.mutex.
	maxBatchLength = 128
	// expiryInterval is the time between two checks of all deadlines.
	expiryInterval = 50 * time.Millisecond
)

var errReplyTimeout = errors.New("no reply by the deadline")

// eventLoop is the state with which one goroutine serves the connections of all players.
type eventLoop struct {
	poller int
	events [maxBatchLength]poller.Event
	// links and deadlines are indexed by descriptor. A deadline counts from startedAt, and is 0 for none.
	links                []*link
	deadlines            []time.Duration
	startedAt, expiredAt time.Time
	// sends holds the messages that the steps have made, in the order of sending.
	sends []scheduledSend
	// reply and the buffers are reused for each message.
	reply                     client.Reply
	query, cmcd, deferredCMCD []byte
}

type scheduledSend struct {
	dueAt time.Duration
	send  func()
}

// runLocked calls action as a part of the loop.
func (c *Client) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

// runLoop polls at each tick, because to wait for the poller would wake a thread for each packet. It yields only by
// sleeping: a timer's goroutine runs next, while one that yields or is preempted waits behind all runnable handshakes.
func (c *Client) runLoop() {
	for c.ctx.Err() == nil {
		hasMoreWork := true
		for startedAt := time.Now(); hasMoreWork && time.Since(startedAt) < tickInterval; {
			hasMoreWork = c.serveBatch()
		}
		if hasMoreWork {
			time.Sleep(backlogPause)
		} else {
			time.Sleep(tickInterval)
		}
	}
	_ = unix.Close(c.poller)
}

func (c *Client) serveBatch() (hasMoreWork bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	polledAt := time.Now()
	readyCount := poller.ListReady(c.poller, c.events[:])
	for index := range readyCount {
		l := c.links[poller.GetDescriptor(&c.events[index])]
		l.viewer.readReplies(l)
	}
	// A deadline expires only if no reply can be waiting.
	if readyCount < maxBatchLength && polledAt.Sub(c.expiredAt) >= expiryInterval {
		c.expireDeadlines(polledAt)
	}
	return c.runDueSends() == maxBatchLength || readyCount == maxBatchLength
}

func (c *Client) expireDeadlines(now time.Time) {
	c.expiredAt = now
	elapsed := now.Sub(c.startedAt)
	for descriptor, deadline := range c.deadlines {
		if deadline != 0 && deadline < elapsed {
			l := c.links[descriptor]
			l.viewer.endLink(l, fmt.Errorf("%s: %w", l.edge.address, errReplyTimeout))
		}
	}
}

// scheduleEvenly sends in random order, at a constant rate over duration.
func (e *eventLoop) scheduleEvenly(sends []func(), duration time.Duration) {
	start := time.Since(e.startedAt)
	// Sends stay in the order of their steps, even if those have come in a burst.
	if len(e.sends) > 0 {
		end := start + duration
		start = min(end, max(start, e.sends[len(e.sends)-1].dueAt))
		duration = end - start
	}
	for position, index := range rand.Perm(len(sends)) {
		e.sends = append(e.sends, scheduledSend{start + duration*time.Duration(position)/time.Duration(len(sends)), sends[index]})
	}
}

func (c *Client) runDueSends() (sendCount int) {
	now := time.Since(c.startedAt)
	for ; sendCount < min(len(c.sends), maxBatchLength) && c.sends[sendCount].dueAt <= now; sendCount++ {
		c.progress.SendLagMs = max(c.progress.SendLagMs, (now - c.sends[sendCount].dueAt).Milliseconds())
		c.sends[sendCount].send()
	}
	clear(c.sends[:sendCount])
	c.sends = c.sends[sendCount:]
	return sendCount
}

// addLink starts to read the connection of l, which does not block.
func (e *eventLoop) addLink(l *link) error {
	for len(e.links) <= l.descriptor {
		e.links, e.deadlines = append(e.links, nil), append(e.deadlines, 0)
	}
	e.links[l.descriptor] = l
	return poller.Add(e.poller, l.descriptor)
}

func (e *eventLoop) removeLink(l *link) { e.links[l.descriptor], e.deadlines[l.descriptor] = nil, 0 }

func (e *eventLoop) setDeadline(l *link, at time.Time) {
	e.deadlines[l.descriptor] = at.Sub(e.startedAt)
}

// advanceDeadline sets the deadline of l to at, unless it has an earlier one.
func (e *eventLoop) advanceDeadline(l *link, at time.Time) {
	if current := e.deadlines[l.descriptor]; current == 0 || at.Sub(e.startedAt) < current {
		e.setDeadline(l, at)
	}
}
