package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/pki"
)

// The only RPC is a client stream of frames. Replies travel on the peer's own stream.
const (
	serviceName = "steer.Transport"
	// streamName changes in each release that must not run together with the previous one. It was Deliver until a8c4d8d, and DeliverV2 in c799ea53.
	streamName = "DeliverV3"
	streamPath = "/" + serviceName + "/" + streamName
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
			StreamName: streamName, ClientStreams: true,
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
	remote, _ := peer.FromContext(stream.Context())
	caller := caller{state: remote.AuthInfo.(credentials.TLSInfo).State}
	if err := t.authorize(&caller); err != nil {
		return err
	}
	for {
		var received frame
		if err := stream.RecvMsg(&received); errors.Is(err, io.EOF) {
			return stream.SendMsg(&frame{})
		} else if err != nil {
			return err
		}
		if err := t.authorize(&caller); err != nil {
			return err
		}
		t.Counters.ReceivedBytes.Add(int64(received.byteCount))
		inbox := t.ControlInbox
		if len(received.envelopes) > 0 && carriesEvents(received.envelopes[0]) {
			inbox = t.EventInbox
		}
		select {
		case inbox <- Delivery{From: topology.NodeID(caller.identity.Name), Envelopes: received.envelopes}:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// caller caches the verification of a stream's certificate.
type caller struct {
	state      tls.ConnectionState
	identity   pki.Identity
	isVerified bool
	tlsVersion uint64
}

// authorize runs for each frame, so that retiring an authority or removing a node also ends open streams.
func (t *Transport) authorize(c *caller) (err error) {
	if version := t.secrets.GetTLSVersion(); !c.isVerified || version != c.tlsVersion {
		c.identity, err = t.secrets.VerifyPeer(c.state)
		if err != nil {
			return status.Error(codes.Unauthenticated, err.Error())
		}
		c.isVerified = true
		c.tlsVersion = version
	}
	if node := t.topology.Load().FindPeer(topology.NodeID(c.identity.Name)); node == nil || node.Role != c.identity.Role {
		return status.Errorf(codes.PermissionDenied, "the deployment has no %v", c.identity)
	}
	return nil
}
