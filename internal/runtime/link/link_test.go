package link

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// pair is a sender and a receiver whose clock is ahead by offset, joined by a link with a one-way delay.
type pair struct {
	now, offset, delay clock.Millis
	sender, receiver   *Endpoint
	inFlight           []transmission
	deliveredCount     int
}

type transmission struct {
	to        topology.NodeID
	envelope  Envelope
	arrivesAt clock.Millis
}

func newPair(offset, delay clock.Millis) *pair {
	p := &pair{now: 1e12, offset: offset, delay: delay}
	p.sender = NewEndpoint(1, p.transmit)
	p.receiver = NewEndpoint(2, p.transmit)
	return p
}

func (p *pair) transmit(to topology.NodeID, envelope Envelope) {
	p.inFlight = append(p.inFlight, transmission{to, envelope, p.now + p.delay})
}

// sendEverySecond returns how many of payloadCount payloads were delivered.
func (p *pair) sendEverySecond(payloadCount int) int {
	p.deliveredCount = 0
	for range payloadCount {
		p.sender.Send(p.now, "receiver", &message.SummaryRequest{})
		for end := p.now + clock.Second; p.now < end; p.now += 10 {
			for len(p.inFlight) > 0 && p.inFlight[0].arrivesAt <= p.now {
				next := p.inFlight[0]
				p.inFlight = p.inFlight[1:]
				if next.to == "sender" {
					p.sender.Accept(p.now, "receiver", next.envelope)
				} else if p.receiver.Accept(p.now+p.offset, "sender", next.envelope) {
					p.deliveredCount++
				}
			}
		}
	}
	return p.deliveredCount
}

func TestPayloadsCrossOnlyLinksWithinMaxSkew(t *testing.T) {
	const payloadCount = 600
	for offset, expected := range map[clock.Millis]int{
		0: payloadCount, 180: payloadCount, -180: payloadCount, 260: 0, -260: 0, clock.Hour: 0, -clock.Hour: 0,
	} {
		p := newPair(offset, 40)
		if actual := p.sendEverySecond(payloadCount); actual != expected {
			t.Errorf("offset %d ms: %d payloads delivered, expected %d", offset, actual, expected)
		}
		_, skewedCount := p.receiver.CountPeers(p.now+offset, func(topology.NodeID) bool { return true })
		if isLarge := max(offset, -offset) == clock.Hour; isLarge && skewedCount != 1 {
			t.Errorf("offset %d ms: %d peers beyond the clock skew limit, expected 1", offset, skewedCount)
		}
	}
}

func TestDelayDoesNotLookLikeSkew(t *testing.T) {
	p := newPair(0, 10)
	p.sendEverySecond(2)
	p.delay = 900
	if actual := p.sendEverySecond(30); actual != 30 {
		t.Errorf("%d of 30 delayed payloads delivered", actual)
	}
}

func TestRestartedReceiverIsMeasuredAgain(t *testing.T) {
	for offset, expected := range map[clock.Millis]int{0: 4, 5000: 0} {
		p := newPair(0, 10)
		p.sendEverySecond(2)
		p.receiver = NewEndpoint(3, p.transmit)
		p.offset = offset
		if actual := p.sendEverySecond(5); actual != expected {
			t.Errorf("offset %d ms after the restart: %d payloads delivered, expected %d", offset, actual, expected)
		}
	}
}

func TestOvertakenHeaderIsNotEchoed(t *testing.T) {
	p := newPair(0, 0)
	for _, sentAt := range []clock.Millis{p.now, p.now - 5*clock.Second} {
		p.receiver.Accept(p.now, "sender", Envelope{Header: &message.LinkHeader{Incarnation: 1, SentAtMs: int64(sentAt)}})
	}
	p.receiver.Send(p.now, "sender", &message.SummaryRequest{})
	if echoed := p.inFlight[len(p.inFlight)-1].envelope.Header.EchoSentAtMs; echoed != int64(p.now) {
		t.Errorf("the echoed header is %d ms old, expected 0", int64(p.now)-echoed)
	}
}

func TestDelayedHeaderOfADeadIncarnationIsNotEchoed(t *testing.T) {
	p := newPair(0, 10)
	p.sendEverySecond(2)
	delayed := &message.LinkHeader{Incarnation: 3, SentAtMs: int64(p.now - clock.Hour), EchoIncarnation: 1, EchoSentAtMs: int64(p.now - 5*clock.Second)}
	p.sender.Accept(p.now, "receiver", Envelope{Header: delayed})
	p.sender.Send(p.now, "receiver", &message.SummaryRequest{})
	if echoed := p.inFlight[len(p.inFlight)-1].envelope.Header.EchoIncarnation; echoed != 2 {
		t.Errorf("incarnation %d is echoed, expected 2", echoed)
	}
}

func TestRestartedSenderLosesNoPayload(t *testing.T) {
	p := newPair(0, 10)
	p.sendEverySecond(2)
	p.sender = NewEndpoint(3, p.transmit)
	if actual := p.sendEverySecond(5); actual != 5 {
		t.Errorf("%d of 5 payloads delivered", actual)
	}
}
