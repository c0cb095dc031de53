package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/pki"
)

type fixture struct {
	testing.TB
	directory string
	topology  *topology.Topology
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, directory: t.TempDir()}
	deployment := roletest.NewDeployment()
	ports := &launcher.Ports{}
	t.Cleanup(ports.Close)
	for index := range deployment.Nodes {
		require.NoError(f, launcher.AssignAddresses(&deployment.Nodes[index], ports.Reserve))
	}
	require.NoError(f, pki.Create(f.directory, deployment.Nodes))
	f.topology = topology.New(deployment)
	return f
}

func (f *fixture) openStore(node config.Node) *pki.Store {
	store, err := pki.OpenStore(f.directory, node)
	require.NoError(f, err)
	return store
}

func (f *fixture) startTransport(name topology.NodeID) *Transport {
	node := f.topology.FindNode(name).Node
	listener, err := net.Listen("tcp", node.Address)
	require.NoError(f, err)
	started := New(f.openStore(node), f.topology, slog.New(slog.DiscardHandler))
	go started.Serve(listener) //nolint:errcheck // A failure shows as missing deliveries.
	f.Cleanup(started.Close)
	return started
}

func (f *fixture) receiveDelivery(inbox <-chan Delivery) Delivery {
	f.Helper()
	select {
	case delivery := <-inbox:
		return delivery
	case <-time.After(launchertest.Timeout):
		f.Fatal("timeout while waiting for a delivery")
		return Delivery{}
	}
}

// requireConnection sends probes until one arrives, as the periodic protocols do.
func (f *fixture) requireConnection(from, to *Transport, name topology.NodeID) {
	f.Helper()
	for len(to.ControlInbox) > 0 {
		<-to.ControlInbox
	}
	launchertest.WaitUntil(f, "a probe arrives", func() bool {
		from.Send(name, newProbe(0))
		return len(to.ControlInbox) > 0
	})
}

func newProbe(number int) link.Envelope {
	return link.Envelope{Header: &message.LinkHeader{SentAtMs: int64(number)}}
}

func newEvents(byteCount int) link.Envelope {
	return link.Envelope{Header: &message.LinkHeader{}, Payload: &message.EventBatch{Events: make([]byte, byteCount)}}
}

func TestEnvelopesArriveIntactWithTheirSender(t *testing.T) {
	f := newFixture(t)
	edge := f.startTransport("edge-1")
	ledger := f.startTransport("ledger-1")
	f.requireConnection(edge, f.startTransport("edge-2"), "edge-2")
	sent := []link.Envelope{newProbe(1), {Header: &message.LinkHeader{Incarnation: 7}, Payload: &message.SettingsRequest{}}, {
		Header: &message.LinkHeader{}, Payload: &message.SettingsRequest{Version: 3},
	}}
	edge.Send("no-such-node", newProbe(2))
	for _, envelope := range sent {
		edge.Send("ledger-1", envelope)
	}
	var received []link.Envelope
	for len(received) < len(sent) {
		delivery := f.receiveDelivery(ledger.ControlInbox)
		received = append(received, delivery.Envelopes...)
		if delivery.From != "edge-1" {
			t.Errorf("sender is %q", delivery.From)
		}
	}
	if !slices.EqualFunc(received, sent, func(a, b link.Envelope) bool {
		return proto.Equal(a.Header, b.Header) && proto.Equal(a.Payload, b.Payload)
	}) {
		t.Errorf("received %v, expected %v", received, sent)
	}
}

func TestUnknownPayloadTypeBecomesAProbeAndDamageIsAnError(t *testing.T) {
	data := protowire.AppendString(protowire.AppendString(protowire.AppendString(nil, ""), "steer.OfALaterRelease"), "payload")
	var decoded frame
	if err := (frameCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, &decoded); err != nil || len(decoded.envelopes) != 1 || decoded.envelopes[0].Payload != nil {
		t.Errorf("decoded %v with error %v", decoded.envelopes, err)
	}
	for length := 1; length < len(data); length++ {
		if (frameCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:length])}, &frame{}) == nil {
			t.Errorf("the first %d bytes of a frame decode", length)
		}
	}
}

func TestSenderReconnectsAfterThePeerRestarts(t *testing.T) {
	f := newFixture(t)
	edge := f.startTransport("edge-1")
	edge.Send("ledger-1", newProbe(0))
	for range 2 {
		ledger := f.startTransport("ledger-1")
		f.requireConnection(edge, ledger, "ledger-1")
		ledger.Close()
	}
}

type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func TestSenderOpensFewStreamsToAnUnreachablePeer(t *testing.T) {
	f := newFixture(t)
	var lines lineCounter
	logger := slog.New(slog.NewTextHandler(&lines, &slog.HandlerOptions{Level: slog.LevelDebug}))
	edge := New(f.openStore(f.topology.FindNode("edge-1").Node), f.topology, logger)
	t.Cleanup(edge.Close)
	startedAt := time.Now()
	edge.Send("ledger-1", newProbe(0))
	launchertest.WaitUntil(t, "the probe has expired", func() bool { return edge.Counters.DroppedEnvelopes.Load() > 0 })
	// The other lines are the first failure and the warning.
	if lineCount, limit := lines.Load(), 2+int64(time.Since(startedAt)/failureReportInterval); lineCount > limit {
		t.Errorf("the sender has logged %d failures, expected at most %d", lineCount, limit)
	}
	f.requireConnection(edge, f.startTransport("ledger-1"), "ledger-1")
}

func TestBlockedEventsDelayNeitherControlMessagesNorOtherPeers(t *testing.T) {
	f := newFixture(t)
	edge := f.startTransport("edge-1")
	blocked := f.startTransport("aggregator-1")
	healthy := f.startTransport("aggregator-2")
	events := newEvents(64 << 10)
	launchertest.WaitUntil(t, "the blocked aggregator's inbox is full and the edge drops events", func() bool {
		for range eventLimits.queued {
			edge.Send("aggregator-1", events)
		}
		return len(blocked.EventInbox) == eventInboxFrames && edge.Counters.DroppedEnvelopes.Load() > 0
	})
	queue := edge.senders[senderKey{peer: "aggregator-1", isEvents: true}]
	queue.mutex.Lock()
	if len(queue.envelopes) > eventLimits.queued {
		t.Errorf("%d envelopes are queued, above the limit of %d", len(queue.envelopes), eventLimits.queued)
	}
	queue.mutex.Unlock()
	f.requireConnection(edge, blocked, "aggregator-1")
	edge.Send("aggregator-2", events)
	f.receiveDelivery(healthy.EventInbox)
}

func TestLogSamplesDoNotQueueWithControlMessages(t *testing.T) {
	f := newFixture(t)
	edge, ledger := f.startTransport("edge-1"), f.startTransport("ledger-1")
	samples := newProbe(0)
	samples.Payload = &message.LogChanges{Samples: []*message.LogSample{{}}}
	launchertest.WaitUntil(t, "the ledger has log samples", func() bool {
		edge.Send("ledger-1", samples)
		return len(ledger.EventInbox)+len(ledger.ControlInbox) > 0
	})
	if count := len(ledger.ControlInbox); count > 0 {
		t.Errorf("the control inbox has %d frames, expected none", count)
	}
}

func TestAuthorityRotationLosesNoMessage(t *testing.T) {
	f := newFixture(t)
	edge := f.startTransport("edge-1")
	ledger := f.startTransport("ledger-1")
	f.requireConnection(edge, ledger, "ledger-1")
	sentCount := 0
	receivedCount := 0
	for _, step := range pki.RotationSteps {
		require.NoError(f, pki.Rotate(f.directory, pki.AuthoritySecret, step, f.topology.Deployment.Nodes))
		for _, reloaded := range []*Transport{ledger, edge} {
			require.NoError(f, reloaded.secrets.Reload())
			for range 10 {
				sentCount++
				edge.Send("ledger-1", newProbe(sentCount))
			}
			for receivedCount < sentCount {
				for _, envelope := range f.receiveDelivery(ledger.ControlInbox).Envelopes {
					if number := int(envelope.Header.SentAtMs); number == receivedCount+1 {
						receivedCount = number
					} else if number != 0 {
						t.Fatalf("step %s: received message %d after %d", step, number, receivedCount)
					}
				}
			}
		}
	}
}

// openStream returns a stream to ledger-1, or the error of opening it.
func (f *fixture) openStream(security credentials.TransportCredentials, path string) (grpc.ClientStream, error) {
	connection, err := grpc.NewClient(f.topology.FindNode("ledger-1").Address, grpc.WithTransportCredentials(security))
	require.NoError(f, err)
	ctx, cancel := context.WithTimeout(context.Background(), launchertest.Timeout)
	f.Cleanup(func() { cancel(); _ = connection.Close() })
	return connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, path, grpc.ForceCodecV2(frameCodec{}))
}

func (f *fixture) newClientCredentials(store *pki.Store) credentials.TransportCredentials {
	configuration := store.NewPeerClientConfig(pki.Identity{})
	configuration.VerifyConnection = nil
	return credentials.NewTLS(configuration)
}

// finishStream sends one probe and returns the stream's status.
func finishStream(stream grpc.ClientStream) error {
	_ = stream.SendMsg(&frame{envelopes: []link.Envelope{newProbe(1)}})
	_ = stream.CloseSend()
	return stream.RecvMsg(&frame{})
}

func TestRPCRefusesCallersWithoutTheRightCertificate(t *testing.T) {
	f := newFixture(t)
	ledger := f.startTransport("ledger-1")
	edgeNode := f.topology.FindNode("edge-1").Node
	unlistedNodes := []config.Node{{Name: "edge-9", Role: config.RoleEdge}, {Name: "controller-1", Role: config.RoleEdge}}
	require.NoError(f, pki.IssueCertificates(f.directory, unlistedNodes))
	anonymous := f.openStore(edgeNode).NewPeerClientConfig(pki.NewIdentity(f.topology.FindNode("ledger-1").Node))
	anonymous.GetClientCertificate = nil
	for name, test := range map[string]struct {
		security credentials.TransportCredentials
		expected codes.Code
	}{
		"no TLS":                   {insecure.NewCredentials(), codes.Unavailable},
		"no certificate":           {credentials.NewTLS(anonymous), codes.Unavailable},
		"another authority":        {f.newClientCredentials(newFixture(t).openStore(edgeNode)), codes.Unavailable},
		"name not in the topology": {f.newClientCredentials(f.openStore(unlistedNodes[0])), codes.PermissionDenied},
		"name of another role":     {f.newClientCredentials(f.openStore(unlistedNodes[1])), codes.PermissionDenied},
	} {
		stream, err := f.openStream(test.security, streamPath)
		if err == nil {
			err = finishStream(stream)
		}
		if status.Code(err) != test.expected || len(ledger.ControlInbox) > 0 {
			t.Errorf("%s: error %v and %d deliveries, expected %v and none", name, err, len(ledger.ControlInbox), test.expected)
		}
	}
}

func TestUnlistedLedgerDeliversOnlyAnnouncements(t *testing.T) {
	f := newFixture(t)
	edge, ledger := f.startTransport("edge-1"), f.startTransport("ledger-1")
	deployment := *f.topology.Deployment
	deployment.Nodes = slices.Clone(deployment.Nodes)
	deployment.Nodes[slices.IndexFunc(deployment.Nodes, func(node config.Node) bool { return node.Name == "ledger-1" })].Name = "successor"
	edge.SetTopology(topology.New(&deployment))
	signed := &message.Settings{Generation: &message.Generation{Signature: []byte("signature")}}
	for _, payload := range []proto.Message{nil, &message.Settings{}, &message.Freeze{}, signed} {
		ledger.Send("edge-1", link.Envelope{Header: &message.LinkHeader{}, Payload: payload})
	}
	if delivery := f.receiveDelivery(edge.ControlInbox); len(delivery.Envelopes) != 1 || !proto.Equal(delivery.Envelopes[0].Payload, signed) {
		t.Errorf("the edge has received %v, expected only the signed settings", delivery)
	}
	probe := frame{envelopes: []link.Envelope{newProbe(1)}}
	verified := &caller{identity: pki.Identity{Name: "ledger-1", Role: config.RoleLedger}, name: "ledger-1", isAnnouncement: true}
	if _, err := edge.authorize(verified, probe); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a probe on the stream of announcements gives the error %v, expected PermissionDenied", err)
	}
}

func TestStreamOfAnEarlierReleaseIsRefused(t *testing.T) {
	f := newFixture(t)
	ledger := f.startTransport("ledger-1")
	stream, err := f.openStream(f.newClientCredentials(f.openStore(f.topology.FindNode("edge-1").Node)), "/steer.Transport/Deliver")
	if err == nil {
		err = finishStream(stream)
	}
	if !errors.Is(err, errIncompatibleRelease) || len(ledger.ControlInbox) > 0 {
		t.Errorf("error %v and %d deliveries, expected errIncompatibleRelease and none", err, len(ledger.ControlInbox))
	}
}

func TestRevocationEndsOpenStreams(t *testing.T) {
	for expected, revoke := range map[codes.Code]func(*fixture, *Transport){
		codes.OK: func(*fixture, *Transport) {},
		codes.PermissionDenied: func(_ *fixture, ledger *Transport) {
			deployment := roletest.NewDeployment()
			deployment.Nodes = deployment.Nodes[1:]
			ledger.SetTopology(topology.New(deployment))
		},
		codes.Unauthenticated: func(f *fixture, ledger *Transport) {
			for _, step := range pki.RotationSteps {
				require.NoError(f, pki.Rotate(f.directory, pki.AuthoritySecret, step, f.topology.Deployment.Nodes))
			}
			require.NoError(f, ledger.secrets.Reload())
		},
	} {
		f := newFixture(t)
		ledger := f.startTransport("ledger-1")
		stream, err := f.openStream(f.newClientCredentials(f.openStore(f.topology.FindNode("edge-1").Node)), streamPath)
		require.NoError(f, err)
		require.NoError(f, stream.SendMsg(&frame{envelopes: []link.Envelope{newProbe(0)}}))
		f.receiveDelivery(ledger.ControlInbox)
		revoke(f, ledger)
		if err := finishStream(stream); status.Code(err) != expected || (len(ledger.ControlInbox) > 0) != (expected == codes.OK) {
			t.Errorf("error %v and %d deliveries, expected %v", err, len(ledger.ControlInbox), expected)
		}
	}
}

func TestSenderFollowsAChangeOfAddress(t *testing.T) {
	f := newFixture(t)
	edge := f.startTransport("edge-1")
	f.requireConnection(edge, f.startTransport("ledger-1"), "ledger-1")
	f.topology = newFixture(t).topology
	edge.SetTopology(f.topology)
	f.requireConnection(edge, f.startTransport("ledger-1"), "ledger-1")
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	// The second collection empties the buffer pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestSentFramesAreNotRetained(t *testing.T) {
	const (
		frameCount       = 4000
		maxBytesPerFrame = 50
	)
	f := newFixture(t)
	edge := f.startTransport("edge-1")
	ledger := f.startTransport("ledger-1")
	f.requireConnection(edge, ledger, "ledger-1")
	before := measureLiveHeap()
	for number := range frameCount {
		edge.Send("ledger-1", newProbe(number))
		f.receiveDelivery(ledger.ControlInbox)
	}
	if growth := measureLiveHeap() - before; growth > frameCount*maxBytesPerFrame {
		t.Errorf("the heap grew by %d bytes over %d frames", growth, frameCount)
	}
}
