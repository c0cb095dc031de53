package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// connectTimeout includes the TLS handshake, which is slow when many peers connect to a node at once.
	connectTimeout   = 5 * time.Second
	minRetryInterval = 50 * time.Millisecond
	maxRetryInterval = 400 * time.Millisecond
	// maxQueueDelay is the wait after which an envelope is dropped: its protocol has sent a newer one by then.
	maxQueueDelay = 2 * time.Second
	// warningInterval is the shortest time between two log records about one unreachable peer.
	warningInterval = time.Minute
)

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

// sender is one queue to one peer, and the goroutine that writes it to a connection.
type sender struct {
	transport *Transport
	peer      config.Node
	dialer    dialer
	limits    queueLimits
	cancel    context.CancelFunc
	wakeup    chan struct{}
	// failedAt is the time of the last failure. Failures that continue until warnAt are logged.
	failedAt, warnAt time.Time

	mutex sync.Mutex
	queue []queuedEnvelope
}

func startSender(t *Transport, peer config.Node, isEvents bool) *sender {
	ctx, cancel := context.WithCancel(t.ctx)
	s := &sender{transport: t, peer: peer, limits: controlLimits, cancel: cancel, wakeup: make(chan struct{}, 1)}
	s.dialer.lookUpHost = net.DefaultResolver.LookupHost
	if isEvents {
		s.limits = eventLimits
	}
	t.running.Go(func() {
		for ctx.Err() == nil {
			s.runConnection(ctx)
		}
	})
	return s
}

// enqueue drops the oldest envelope of a full queue.
func (s *sender) enqueue(envelope link.Envelope) {
	s.mutex.Lock()
	if len(s.queue) == s.limits.queued {
		s.dropOldest()
	}
	s.queue = append(s.queue, queuedEnvelope{envelope: envelope, queuedAt: time.Now()})
	s.mutex.Unlock()
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *sender) dropOldest() {
	s.queue[0] = queuedEnvelope{}
	s.queue = s.queue[1:]
	s.transport.Counters.DroppedEnvelopes.Add(1)
}

// dequeue appends the envelopes of the next frame to envelopes.
func (s *sender) dequeue(envelopes []link.Envelope) []link.Envelope {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpired()
	count := min(len(s.queue), s.limits.perFrame)
	for _, queued := range s.queue[:count] {
		envelopes = append(envelopes, queued.envelope)
	}
	s.queue = slices.Delete(s.queue, 0, count)
	return envelopes
}

func (s *sender) dropExpired() {
	for len(s.queue) > 0 && time.Since(s.queue[0].queuedAt) > maxQueueDelay {
		s.dropOldest()
	}
}

// runConnection sends until ctx is done or the node's TLS files change, which needs a new handshake.
func (s *sender) runConnection(ctx context.Context) {
	tlsVersion := s.transport.secrets.GetTLSVersion()
	connection, err := s.createConnection()
	if err != nil {
		s.handleFailure(ctx, err)
		return
	}
	defer connection.Close()
	for ctx.Err() == nil && s.transport.secrets.GetTLSVersion() == tlsVersion {
		if err := s.runStream(ctx, connection, tlsVersion); err != nil {
			s.handleFailure(ctx, err)
		}
	}
}

func (s *sender) createConnection() (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+s.peer.Address,
		grpc.WithTransportCredentials(credentials.NewTLS(s.transport.secrets.NewPeerClientConfig(pki.NewIdentity(s.peer)))),
		grpc.WithContextDialer(s.dialer.dial),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRetryInterval, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxRetryInterval},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: unreachableTimeout}),
		// Even with retries disabled, a stream would keep its first 256 KiB of frames, and their buffers, for a replay.
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(frameCodec{}), grpc.MaxRetryRPCBufferSize(0)))
}

// runStream returns nil once the peer has read everything that was sent with the TLS files of tlsVersion.
func (s *sender) runStream(ctx context.Context, connection *grpc.ClientConn, tlsVersion uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, streamPath)
	if err != nil {
		return err
	}
	var next frame
	for s.transport.secrets.GetTLSVersion() == tlsVersion {
		next.envelopes = s.dequeue(next.envelopes[:0])
		if len(next.envelopes) == 0 {
			select {
			case <-s.wakeup:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := stream.SendMsg(&next); errors.Is(err, io.EOF) {
			// RecvMsg returns the stream's status.
			return cmp.Or(stream.RecvMsg(&frame{}), err)
		} else if err != nil {
			return err
		}
		s.transport.Counters.SentBytes.Add(int64(next.byteCount))
		clear(next.envelopes)
	}
	return cmp.Or(stream.CloseSend(), stream.RecvMsg(&frame{}))
}

// handleFailure logs err if the failures persist, releases expired envelopes and waits before the next attempt.
func (s *sender) handleFailure(ctx context.Context, err error) {
	now := time.Now()
	if now.Sub(s.failedAt) > connectTimeout {
		s.warnAt = now.Add(maxQueueDelay)
	}
	s.failedAt = now
	if ctx.Err() == nil && now.After(s.warnAt) {
		s.warnAt = now.Add(warningInterval)
		if status.Code(err) == codes.Unimplemented {
			err = errIncompatibleRelease
		}
		s.transport.logger.Warn("a peer is unreachable", "peer", s.peer.Name, "error", err)
	}
	s.mutex.Lock()
	s.dropExpired()
	s.mutex.Unlock()
	select {
	case <-ctx.Done():
	case <-time.After(minRetryInterval):
	}
}
