package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/pki"
)

// The only RPC is a stream of frames. Replies travel on the peer's own stream, except to a pool's member, which accepts no connection.
const (
	serviceName = "steer.Transport"
	// streamName changes in each release that must not run together with the previous one. It was Deliver until a8c4d8d, DeliverV2 in c799ea53, and DeliverV3 in 5a9f0395.
	streamName = "DeliverV4"
	streamPath = "/" + serviceName + "/" + streamName
	// A member sends these metadata keys: its name within the pool, and whether the stream is to carry the replies.
	instanceKey = "steer-instance"
	repliesKey  = "steer-replies"
	// announcementKey marks a stream that carries only envelopes for which announcesGeneration holds.
	announcementKey = "steer-announcement"
)

// errIncompatibleRelease is logged by the sender, whichever release it runs.
var errIncompatibleRelease = status.Error(codes.Unimplemented, "the peer and this node run incompatible releases of steer; upgrade the older one")

func newServer(t *Transport) *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(t.secrets.NewPeerServerConfig())),
		grpc.ForceServerCodecV2(frameCodec{}),
		grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return errIncompatibleRelease }),
		grpc.MaxRecvMsgSize(maxFrameBytes),
		grpc.MaxConcurrentStreams(2),
		grpc.ConnectionTimeout(connectTimeout),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: unreachableTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName,
		Streams: []grpc.StreamDesc{{
			StreamName: streamName, ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, stream grpc.ServerStream) error { return t.receiveFrames(stream) },
		}},
	}, nil)
	return server
}

// Serve accepts peers on listener until Close.
func (t *Transport) Serve(listener net.Listener) error {
	if err := t.server.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

func (t *Transport) receiveFrames(stream grpc.ServerStream) error {
	ctx := stream.Context()
	remote, _ := peer.FromContext(ctx)
	caller := caller{state: remote.AuthInfo.(credentials.TLSInfo).State, instance: strings.Join(metadata.ValueFromIncomingContext(ctx, instanceKey), ",")}
	caller.isAnnouncement = len(metadata.ValueFromIncomingContext(ctx, announcementKey)) > 0
	from, err := t.authorize(&caller, frame{})
	if err != nil {
		return err
	}
	read := func() error {
		return t.readFrames(ctx, stream.RecvMsg, func(received frame) (topology.NodeID, error) { return t.authorize(&caller, received) })
	}
	if from.IsMember() && slices.Contains(metadata.ValueFromIncomingContext(ctx, repliesKey), "true") {
		replies := t.openReplyQueue(from)
		defer t.closeReplyQueue(from, replies)
		err = replies.writeFrames(startReading(ctx, read), stream.SendMsg, func() bool { return true })
	} else {
		err = read()
	}
	if errors.Is(err, io.EOF) {
		return stream.SendMsg(&frame{})
	}
	return err
}

// startReading calls read in a goroutine. The result ends with read, whose error is its cause.
func startReading(ctx context.Context, read func() error) context.Context {
	reading, cancel := context.WithCancelCause(ctx)
	go func() { cancel(read()) }()
	return reading
}

// readFrames moves the frames of receive to the inboxes, and returns io.EOF at their end. identify names the sender of each.
func (t *Transport) readFrames(ctx context.Context, receive func(frame any) error, identify func(frame) (topology.NodeID, error)) error {
	for {
		var received frame
		if err := receive(&received); err != nil {
			return err
		}
		from, err := identify(received)
		if err != nil {
			return err
		}
		if len(received.envelopes) == 0 {
			continue
		}
		t.Counters.ReceivedBytes.Add(int64(received.byteCount))
		inbox := t.ControlInbox
		if carriesEvents(received.envelopes[0]) {
			inbox = t.EventInbox
		}
		select {
		case inbox <- Delivery{From: from, Envelopes: received.envelopes}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// openReplyQueue makes the newest stream of member carry the envelopes for it.
func (t *Transport) openReplyQueue(member topology.NodeID) *queue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replyQueues[member] = newQueue(controlLimits, &t.Counters)
	return t.replyQueues[member]
}

func (t *Transport) closeReplyQueue(member topology.NodeID, replies *queue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.replyQueues[member] == replies {
		delete(t.replyQueues, member)
	}
}

// caller caches the verification of a stream's certificate.
type caller struct {
	state tls.ConnectionState
	// instance is the caller's name within its pool, or "".
	instance       string
	identity       pki.Identity
	name           string
	tlsVersion     uint64
	isAnnouncement bool
}

// authorize returns the caller's name. It runs for each frame, so that retiring an authority or removing a node also ends open streams.
func (t *Transport) authorize(c *caller, received frame) (_ topology.NodeID, err error) {
	if version := t.secrets.GetTLSVersion(); c.name == "" || version != c.tlsVersion {
		c.identity, err = t.secrets.VerifyPeer(c.state)
		c.name, c.tlsVersion = c.identity.Name, version
		if err == nil && c.instance != "" {
			c.name, err = config.BuildMemberName(c.identity.Name, c.instance)
		}
		if err != nil {
			return "", status.Error(codes.Unauthenticated, err.Error())
		}
	}
	isNoAnnouncement := func(envelope link.Envelope) bool { return !announcesGeneration(envelope) }
	node := t.topology.Load().FindPeer(topology.NodeID(c.name))
	if node == nil && c.isAnnouncement && c.identity.Role == config.RoleLedger && c.instance == "" && !slices.ContainsFunc(received.envelopes, isNoAnnouncement) {
		return topology.NodeID(c.name), nil
	}
	if node == nil || node.Role != c.identity.Role || node.IsPool != (c.instance != "") {
		return "", status.Errorf(codes.PermissionDenied, "the deployment has no %s %q", c.identity.Role, c.name)
	}
	return topology.NodeID(c.name), nil
}
