// Package link delivers messages only between nodes whose clocks agree within clock.MaxSkew.
package link

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// refreshInterval is the longest time that a node lets a sending peer go without a header to echo.
	refreshInterval = 10 * clock.Second
	// echoLifetime is the age beyond which an echo is too imprecise to send a payload with.
	echoLifetime = 60 * clock.Second
	// minProbeInterval limits the probes to one peer.
	minProbeInterval clock.Millis = 50
	// maxQueuedCount and maxQueuedAge bound the payloads that wait for a handshake.
	maxQueuedCount = 64
	maxQueuedAge   = clock.Second
	// peerTimeout is the time without a message after which a peer no longer counts in CountPeers.
	peerTimeout = 3 * clock.Second
)

// Envelope is the unit that a transport carries. A nil Payload is a clock probe.
type Envelope struct {
	Header  *message.LinkHeader
	Payload proto.Message
}

// Endpoint is one node's end of all its links.
type Endpoint struct {
	// These fields are copied into each header.
	SettingsVersion, HistoryID, Generation uint64
	FreezeRank                             int64
	IsStopping                             bool
	// SystemError and ReportLagMs are copied too. ReportLagMs may be nil, and its target must not change.
	SystemError clock.Millis
	ReportLagMs *int64

	incarnation uint64
	transmit    func(to topology.NodeID, envelope Envelope)
	peers       map[topology.NodeID]*peer
}

type peer struct {
	// lastHeader is the header to echo, which was received at headerReceivedAt. receivedAt is that of any header.
	lastHeader                   *message.LinkHeader
	headerReceivedAt, receivedAt clock.Millis
	sentAt                       clock.Millis
	offset                       offsetBounds
	queued                       []queuedPayload
}

type queuedPayload struct {
	payload  proto.Message
	queuedAt clock.Millis
}

// NewEndpoint returns an endpoint that hands its envelopes to transmit.
func NewEndpoint(incarnation uint64, transmit func(to topology.NodeID, envelope Envelope)) *Endpoint {
	return &Endpoint{incarnation: incarnation, transmit: transmit, peers: map[topology.NodeID]*peer{}}
}

func (e *Endpoint) getPeer(id topology.NodeID) *peer {
	p := e.peers[id]
	if p == nil {
		p = &peer{}
		e.peers[id] = p
	}
	return p
}

// Send transmits payload, after a handshake if the peer has sent nothing recently.
func (e *Endpoint) Send(now clock.Millis, to topology.NodeID, payload proto.Message) {
	p := e.getPeer(to)
	if p.lastHeader != nil && now-p.headerReceivedAt <= echoLifetime {
		e.transmit(to, Envelope{e.buildHeader(now, p, false), payload})
		return
	}
	for len(p.queued) > 0 && (len(p.queued) >= maxQueuedCount || now-p.queued[0].queuedAt > maxQueuedAge) {
		p.queued[0] = queuedPayload{}
		p.queued = p.queued[1:]
	}
	p.queued = append(p.queued, queuedPayload{payload, now})
	if now-p.sentAt >= minProbeInterval {
		e.RequestClock(now, to)
	}
}

// SendWithoutHandshake transmits payload to a peer that may be unable to answer. The peer cannot check the sender's clock.
func (e *Endpoint) SendWithoutHandshake(now clock.Millis, to topology.NodeID, payload proto.Message) {
	e.transmit(to, Envelope{e.buildHeader(now, e.getPeer(to), false), payload})
}

func (e *Endpoint) buildHeader(now clock.Millis, p *peer, replyRequested bool) *message.LinkHeader {
	p.sentAt = now
	return &message.LinkHeader{
		Incarnation: e.incarnation, SentAtMs: int64(now), ReplyRequested: replyRequested,
		SettingsVersion: e.SettingsVersion, HistoryId: e.HistoryID, Generation: e.Generation, FreezeRank: e.FreezeRank, IsStopping: e.IsStopping,
		EchoIncarnation: p.lastHeader.GetIncarnation(), EchoSentAtMs: p.lastHeader.GetSentAtMs(),
		EchoReceivedAtMs: int64(p.headerReceivedAt), SystemErrorMs: int64(e.SystemError), ReportLagMs: e.ReportLagMs,
	}
}

// Accept processes the header of envelope, and reports whether it has a payload that the core may receive.
func (e *Endpoint) Accept(now clock.Millis, from topology.NodeID, envelope Envelope) bool {
	header := envelope.Header
	p := e.getPeer(from)
	if header == nil {
		return false
	}
	sample := measureOffset(now, header, e.incarnation)
	isSameIncarnation := header.Incarnation == p.lastHeader.GetIncarnation()
	if isSameIncarnation {
		sample = p.offset.widen(now - p.receivedAt).intersect(sample)
	} else if e.getEchoedTime(header) < e.getEchoedTime(p.lastHeader) {
		// The sender is either dead, and its message delayed, or new. Only a new one can answer with a later echo.
		if header.ReplyRequested || envelope.Payload != nil {
			e.transmit(from, Envelope{Header: e.buildHeader(now, &peer{lastHeader: header, headerReceivedAt: now}, true)})
		}
		return sample.isSynchronized() && envelope.Payload != nil
	}
	// The echo of a header that was overtaken would give the peer a loose bound.
	if !isSameIncarnation || header.SentAtMs > p.lastHeader.SentAtMs {
		p.lastHeader = header
		p.headerReceivedAt = now
	}
	p.receivedAt = now
	p.offset = sample

	for _, queued := range p.queued {
		if now-queued.queuedAt <= maxQueuedAge {
			e.transmit(from, Envelope{e.buildHeader(now, p, false), queued.payload})
		}
	}
	p.queued = nil

	synchronized := p.offset.isSynchronized()
	probeInterval := refreshInterval
	if !synchronized {
		probeInterval = minProbeInterval
	}
	if header.ReplyRequested || envelope.Payload != nil && now-p.sentAt >= probeInterval {
		e.transmit(from, Envelope{Header: e.buildHeader(now, p, false)})
	}
	return synchronized && envelope.Payload != nil
}

// getEchoedTime returns a local time after which header was sent, or 0 if it echoes no header of this incarnation.
func (e *Endpoint) getEchoedTime(header *message.LinkHeader) clock.Millis {
	if header.GetEchoIncarnation() != e.incarnation {
		return 0
	}
	return clock.Millis(header.EchoSentAtMs)
}

// CountPeers counts the reachable peers that match filter and are proven within, and beyond, clock.MaxSkew.
func (e *Endpoint) CountPeers(now clock.Millis, filter func(topology.NodeID) bool) (synchronizedCount, skewedCount int) {
	for id, p := range e.peers {
		switch {
		case !p.isReachable(now) || !filter(id):
		case p.offset.isSynchronized():
			synchronizedCount++
		case p.offset.isSkewExceeded():
			skewedCount++
		}
	}
	return synchronizedCount, skewedCount
}

func (p *peer) isReachable(now clock.Millis) bool {
	return p.lastHeader != nil && now-p.receivedAt <= peerTimeout
}
