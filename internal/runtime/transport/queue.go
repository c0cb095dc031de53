package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/runtime/link"
)

// maxQueueDelay is the wait after which an envelope is dropped: its protocol has sent a newer one by then.
const maxQueueDelay = 2 * time.Second

// queueLimits are counts of envelopes.
type queueLimits struct{ queued, perFrame int }

var (
	controlLimits = queueLimits{queued: 2048, perFrame: 128}
	eventLimits   = queueLimits{queued: 256, perFrame: 4}
)

type queuedEnvelope struct {
	envelope link.Envelope
	queuedAt time.Time
}

// queue holds the envelopes for one stream.
type queue struct {
	limits   queueLimits
	counters *Counters
	wakeup   chan struct{}

	mutex     sync.Mutex
	envelopes []queuedEnvelope
}

func newQueue(limits queueLimits, counters *Counters) *queue {
	return &queue{limits: limits, counters: counters, wakeup: make(chan struct{}, 1)}
}

// enqueue drops the oldest envelope of a full queue.
func (q *queue) enqueue(envelope link.Envelope) {
	q.mutex.Lock()
	if len(q.envelopes) == q.limits.queued {
		q.dropOldest()
	}
	q.envelopes = append(q.envelopes, queuedEnvelope{envelope: envelope, queuedAt: time.Now()})
	q.mutex.Unlock()
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *queue) dropOldest() {
	q.envelopes[0] = queuedEnvelope{}
	q.envelopes = q.envelopes[1:]
	q.counters.DroppedEnvelopes.Add(1)
}

// dequeue appends the envelopes of the next frame to envelopes.
func (q *queue) dequeue(envelopes []link.Envelope) []link.Envelope {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dropExpired()
	count := min(len(q.envelopes), q.limits.perFrame)
	for _, queued := range q.envelopes[:count] {
		envelopes = append(envelopes, queued.envelope)
	}
	q.envelopes = slices.Delete(q.envelopes, 0, count)
	return envelopes
}

func (q *queue) dropExpired() {
	for len(q.envelopes) > 0 && time.Since(q.envelopes[0].queuedAt) > maxQueueDelay {
		q.dropOldest()
	}
}

// writeFrames passes the queued envelopes to send while shouldContinue holds. It fails once ctx is done.
func (q *queue) writeFrames(ctx context.Context, send func(frame any) error, shouldContinue func() bool) error {
	var next frame
	for shouldContinue() {
		next.envelopes = q.dequeue(next.envelopes[:0])
		if len(next.envelopes) == 0 {
			select {
			case <-q.wakeup:
				continue
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		if err := send(&next); err != nil {
			return err
		}
		q.counters.SentBytes.Add(int64(next.byteCount))
		clear(next.envelopes)
	}
	return nil
}
