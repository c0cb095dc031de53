package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// connectTimeout includes the TLS handshake, which is slow when many peers connect to a node at once.
	connectTimeout   = 5 * time.Second
	minRetryInterval = 50 * time.Millisecond
	maxRetryInterval = 400 * time.Millisecond
	// failureReportInterval is the time between two calls of handleFailure while a peer stays unreachable.
	failureReportInterval = time.Second
	// warningInterval is the shortest time between two log records about one unreachable peer.
	warningInterval = time.Minute
)

// sender is one queue to one peer, and the goroutine that writes it to a connection.
type sender struct {
	*queue
	transport *Transport
	peer      config.Node
	key       senderKey
	dialer    dialer
	cancel    context.CancelFunc
	// failedAt is the time of the last failure. Failures that continue until warnAt are logged.
	failedAt, warnAt time.Time
}

func startSender(t *Transport, peer config.Node, key senderKey) *sender {
	ctx, cancel := context.WithCancel(t.ctx)
	s := &sender{queue: newQueue(controlLimits, &t.Counters), transport: t, peer: peer, key: key, cancel: cancel}
	s.dialer.lookUpHost = net.DefaultResolver.LookupHost
	if key.isEvents {
		s.limits = eventLimits
	}
	t.running.Go(func() {
		for ctx.Err() == nil {
			s.runConnection(ctx)
		}
	})
	return s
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
			waitForReconnection(ctx, connection)
		}
	}
}

// waitForReconnection returns once connection is no longer failing, or after failureReportInterval. gRPC redials by itself, and
// refuses every stream until it has succeeded.
func waitForReconnection(ctx context.Context, connection *grpc.ClientConn) {
	ctx, cancel := context.WithTimeout(ctx, failureReportInterval)
	defer cancel()
	connection.WaitForStateChange(ctx, connectivity.TransientFailure)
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
	t := s.transport
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if t.instance != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, instanceKey, t.instance, repliesKey, strconv.FormatBool(!s.key.isEvents))
	}
	if s.key.isAnnouncement {
		ctx = metadata.AppendToOutgoingContext(ctx, announcementKey, "true")
	}
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamPath)
	if err != nil {
		return err
	}
	// Only a pool's member receives envelopes here. Any other sender receives the stream's status.
	reading := startReading(ctx, func() error {
		return t.readFrames(ctx, stream.RecvMsg, func(frame) (topology.NodeID, error) { return topology.NodeID(s.peer.Name), nil })
	})
	err = s.writeFrames(reading, stream.SendMsg, func() bool { return t.secrets.GetTLSVersion() == tlsVersion })
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	closeErr := stream.CloseSend()
	<-reading.Done()
	if readErr := context.Cause(reading); !errors.Is(readErr, io.EOF) {
		return readErr
	}
	return cmp.Or(err, closeErr)
}

// handleFailure logs err if the failures persist, releases expired envelopes and waits before the next attempt.
func (s *sender) handleFailure(ctx context.Context, err error) {
	now := time.Now()
	if now.Sub(s.failedAt) > connectTimeout {
		s.warnAt = now.Add(maxQueueDelay)
	}
	s.failedAt = now
	s.transport.logger.Debug("a stream has failed", "peer", s.peer.Name, "error", err)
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
