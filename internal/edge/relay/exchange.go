package relay

import (
	"maps"

	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// MaxRoute is the highest number of a relay. The edge's own sockets use higher routes.
	MaxRoute = 4095
	// maxQueuedPushCount bounds each queue of a mailbox.
	maxQueuedPushCount = 1 << 16
)

// Pushes are the directives and grants that an edge has issued unasked.
type Pushes struct {
	ToPlayers []edge.Push
	ToGates   []edge.GatePush
}

// Exchange is one request of a relay, and then also the response.
type Exchange struct {
	// Route, from 1 to MaxRoute, tells the relays of one edge apart.
	Route uint16
	Messages
	// Pushes are those since the relay's previous request. They were issued before the replies in Messages.
	Pushes
}

type mailbox struct {
	Pushes
	takenAt clock.Millis
}

// Mailboxes keeps an edge's pushes until their relay's next request. The zero value is ready, and the caller
// serializes all calls.
type Mailboxes struct {
	byRoute map[uint32]*mailbox
}

// Answer fills in the response of exchange. After an error, core has seen none of its messages.
func (m *Mailboxes) Answer(now clock.Millis, core Core, exchange *Exchange) error {
	if err := exchange.ValidateStates(core.GetTopology()); err != nil {
		return err
	}
	route := uint32(exchange.Route)
	if m.byRoute == nil {
		m.byRoute = map[uint32]*mailbox{}
	}
	if box := m.byRoute[route]; box != nil {
		exchange.Pushes = box.Pushes
	}
	m.byRoute[route] = &mailbox{takenAt: now}
	for index := range exchange.Reports {
		exchange.Reports[index].Route = route
	}
	exchange.Answer(now, core)
	return nil
}

// Store queues pushes. Every relay gets those for gates, which name no route. A relay that has sent nothing for so long
// that its pushes have expired loses its mailbox.
func (m *Mailboxes) Store(now clock.Millis, pushes Pushes) {
	maps.DeleteFunc(m.byRoute, func(_ uint32, box *mailbox) bool { return now-box.takenAt > player.ReplyTimeout })
	for _, push := range pushes.ToPlayers {
		if box := m.byRoute[push.Route]; box != nil && len(box.ToPlayers) < maxQueuedPushCount {
			box.ToPlayers = append(box.ToPlayers, push)
		}
	}
	for _, box := range m.byRoute {
		box.ToGates = append(box.ToGates, pushes.ToGates[:min(len(pushes.ToGates), maxQueuedPushCount-len(box.ToGates))]...)
	}
}
