// Package transport carries link envelopes between nodes over gRPC streams with mutual TLS.
//
// Delivery is best effort. Send never blocks: each peer has its own bounded queues and connections, which exist only
// once something has been sent to it. Events use a second connection, so that control messages never wait behind them.
package transport

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// maxFrameBytes bounds one gRPC message. The largest real payloads are Raft snapshots.
	maxFrameBytes = 64 << 20
	// windowBytes is the fixed flow-control window: 50 MB/s per stream at a round trip of 80 ms.
	windowBytes = 4 << 20
	// keepaliveInterval is the shortest that gRPC allows.
	keepaliveInterval = 10 * time.Second
	// unreachableTimeout closes a connection whose data or ping is unacknowledged. It replaces TCP's exponential
	// retransmission backoff, which would prolong a healed partition, with regular connection attempts.
	unreachableTimeout = 3 * time.Second

	controlInboxFrames = 256
	eventInboxFrames   = 32
)

// Delivery is a run of envelopes from one authenticated peer.
type Delivery struct {
	From      topology.NodeID
	Envelopes []link.Envelope
}

// Counters are totals since the start.
type Counters struct {
	// SentBytes and ReceivedBytes exclude gRPC and TLS framing.
	SentBytes, ReceivedBytes atomic.Int64
	// DroppedEnvelopes were discarded by the sender because a queue was full or they had waited too long.
	DroppedEnvelopes atomic.Int64
}

// Transport is one node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	// ControlInbox and EventInbox yield the received envelopes. While one is full, its senders drop their oldest.
	ControlInbox, EventInbox chan Delivery
	Counters                 Counters

	secrets *pki.Store
	// instance is the node's name within its pool, or "".
	instance string
	logger   *slog.Logger
	topology atomic.Pointer[topology.Topology]
	server   *grpc.Server

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	mutex   sync.Mutex
	senders map[senderKey]*sender
	// replyQueues has an entry for each member of a pool that is connected.
	replyQueues map[topology.NodeID]*queue
}

type senderKey struct {
	peer                     topology.NodeID
	isEvents, isAnnouncement bool
}

// New returns a transport whose peers are the nodes of initial.
func New(secrets *pki.Store, initial *topology.Topology, logger *slog.Logger) *Transport {
	t := &Transport{
		ControlInbox: make(chan Delivery, controlInboxFrames),
		EventInbox:   make(chan Delivery, eventInboxFrames),
		secrets:      secrets,
		logger:       logger,
		senders:      map[senderKey]*sender{},
		replyQueues:  map[topology.NodeID]*queue{},
	}
	_, t.instance = config.SplitMemberName(secrets.GetNodeName())
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.topology.Store(initial)
	t.server = newServer(t)
	return t
}

// Send queues envelope for the node named to, or drops it if the topology has no such node, or it is a member that is not connected.
func (t *Transport) Send(to topology.NodeID, envelope link.Envelope) {
	key := senderKey{peer: to, isEvents: carriesEvents(envelope), isAnnouncement: announcesGeneration(envelope)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if replies := t.replyQueues[to]; replies != nil {
		replies.enqueue(envelope)
		return
	}
	queue := t.senders[key]
	if queue == nil {
		peer := t.topology.Load().FindPeer(to)
		if peer == nil || peer.IsPool || t.ctx.Err() != nil {
			return
		}
		queue = startSender(t, peer.Node, key)
		t.senders[key] = queue
	}
	queue.enqueue(envelope)
}

// SetTopology replaces the set of peers, and disconnects from those that were removed or have changed.
func (t *Transport) SetTopology(updated *topology.Topology) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.topology.Store(updated)
	for key, queue := range t.senders {
		if peer := updated.FindPeer(key.peer); peer == nil || peer.Address != queue.peer.Address || peer.Role != queue.peer.Role {
			queue.cancel()
			delete(t.senders, key)
		}
	}
}

// Close closes the listener and all connections, and discards what is queued.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.server.Stop()
	t.running.Wait()
}

// carriesEvents reports whether envelope has bulk data, which must not delay control messages. A batch of control messages with the
// log samples of hundreds of edges would outlast a ledger's election timeout.
func carriesEvents(envelope link.Envelope) bool {
	_, isEvents := envelope.Payload.(*message.EventBatch)
	changes, _ := envelope.Payload.(*message.LogChanges)
	return isEvents || len(changes.GetSamples()) > 0
}

// announcesGeneration reports whether envelope has the settings of a signed restore, for a node that has never answered and so may
// not know the sender's name. Any ledger of the deployment may send those, on a stream of their own. The node checks the signature.
func announcesGeneration(envelope link.Envelope) bool {
	settings, _ := envelope.Payload.(*message.Settings)
	return len(settings.GetGeneration().GetSignature()) > 0 && envelope.Header.GetEchoIncarnation() == 0
}

// GetCounters returns the transport's totals.
func (t *Transport) GetCounters() *Counters { return &t.Counters }
