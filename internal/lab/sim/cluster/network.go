package cluster

import (
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
)

// Message is an envelope in flight.
type Message struct {
	From, To *Process
	// fromName is the name that From had when it sent the message.
	fromName topology.NodeID
	link.Envelope
	SentAt, DeliverAt clock.Millis
	IsLost            bool
}

// LinkFault degrades the links from each process of From to each other process of To.
type LinkFault struct {
	From, To []*Process
	// IsSymmetric applies the fault to the opposite direction too.
	IsSymmetric bool
	// LossRate 1 is a partition.
	LossRate, DuplicateRate float64
	// Each message takes Delay plus a uniform part of Jitter, which reorders messages.
	Delay, Jitter clock.Millis
	// DuplicateDelay is the longest time by which a duplicate follows its original.
	DuplicateDelay clock.Millis
	// FlapPeriod, unless it is 0, suspends the fault in every second period.
	FlapPeriod clock.Millis
}

func (f *LinkFault) appliesTo(m *Message) bool {
	if f.FlapPeriod > 0 && m.SentAt/f.FlapPeriod%2 != 0 {
		return false
	}
	return slices.Contains(f.From, m.From) && slices.Contains(f.To, m.To) ||
		f.IsSymmetric && slices.Contains(f.From, m.To) && slices.Contains(f.To, m.From)
}

type network struct {
	random          *rand.Rand
	latency, jitter clock.Millis
	faults          []*LinkFault
	interceptors    []func(*Message)
	// inFlight is keyed by the time of delivery. spareQueues are its emptied values.
	inFlight    map[clock.Millis][]Message
	spareQueues [][]Message
}

// SetLatency adds latency, and a uniform part of jitter, to the Quantum that every message takes.
func (c *Cluster) SetLatency(latency, jitter clock.Millis) {
	c.network.latency = latency
	c.network.jitter = jitter
}

// AddLinkFault applies fault to the messages sent from now on.
func (c *Cluster) AddLinkFault(fault LinkFault) (undo func()) {
	n := &c.network
	n.faults = append(n.faults, &fault)
	return func() { n.faults = slices.DeleteFunc(n.faults, func(other *LinkFault) bool { return other == &fault }) }
}

// Partition cuts the links between targets and peers, other than those between two targets.
func (c *Cluster) Partition(targets, peers []*Process) (undo func()) {
	peers = slices.DeleteFunc(slices.Clone(peers), func(p *Process) bool { return slices.Contains(targets, p) })
	return c.AddLinkFault(LinkFault{From: targets, To: peers, IsSymmetric: true, LossRate: 1})
}

// AddInterceptor calls intercept for each message, after the sender's quantum and the link faults. It may
// set IsLost, increase DeliverAt, or call Schedule. It must not modify the payload.
func (c *Cluster) AddInterceptor(intercept func(*Message)) {
	c.network.interceptors = append(c.network.interceptors, intercept)
}

func (n *network) send(m *Message) {
	m.DeliverAt += n.latency + n.drawDuration(n.jitter)
	var duplicateDelay clock.Millis
	for _, fault := range n.faults {
		if !fault.appliesTo(m) {
			continue
		}
		m.IsLost = m.IsLost || n.random.Float64() < fault.LossRate
		m.DeliverAt += fault.Delay + n.drawDuration(fault.Jitter)
		if n.random.Float64() < fault.DuplicateRate {
			duplicateDelay = 1 + n.drawDuration(fault.DuplicateDelay)
		}
	}
	for _, intercept := range n.interceptors {
		intercept(m)
	}
	if m.IsLost {
		return
	}
	n.enqueue(*m)
	if duplicateDelay > 0 {
		m.DeliverAt += duplicateDelay
		n.enqueue(*m)
	}
}

func (n *network) drawDuration(limit clock.Millis) clock.Millis {
	return clock.Millis(n.random.Int64N(int64(limit) + 1))
}

func (n *network) enqueue(m Message) {
	at := roundUp(m.DeliverAt)
	queue := n.inFlight[at]
	if last := len(n.spareQueues) - 1; queue == nil && last >= 0 {
		queue = n.spareQueues[last]
		n.spareQueues = n.spareQueues[:last]
	}
	n.inFlight[at] = append(queue, m)
}

func (n *network) deliver(now clock.Millis) {
	queue := n.inFlight[now]
	if queue == nil {
		return
	}
	for index := range queue {
		m := &queue[index]
		m.To.enqueue(input{from: m.fromName, envelope: m.Envelope})
	}
	clear(queue)
	delete(n.inFlight, now)
	n.spareQueues = append(n.spareQueues, queue[:0])
}
