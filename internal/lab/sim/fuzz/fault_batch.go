package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// lastValidNonceAge is the age of a nonce with which a batch still arrives in time.
const lastValidNonceAge = lease.NonceLifetime - 2*cluster.Quantum

// delayBatch delivers m, whose payload is batch, when its nonce has nonceAge.
func (r *run) delayBatch(m *cluster.Message, batch *message.Batch, nonceAge clock.Millis) {
	createdAt := clock.Millis(batch.Nonce.CreatedAtMs) - r.cluster.GetTopology().Windows.Origin - m.To.GetClockError()
	m.DeliverAt = max(m.DeliverAt, min(createdAt+nonceAge, r.plan.HealedAt))
}

// injectOvertakenBatches delays every second batch for as long as it stays valid.
func injectOvertakenBatches(r *run, _ generator, targets []*cluster.Process) (string, func()) {
	isActive := true
	r.cluster.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.Batch); isBatch && isActive && batch.Position.BatchNumber%2 == 1 && slices.Contains(targets, m.To) {
			r.delayBatch(m, batch, lastValidNonceAge)
		}
	})
	return "", func() { isActive = false }
}

// injectLateBatch deposes the next leader that sends a batch, and delivers the batch just before its nonce expires, or
// later. No batch of the successor overtakes it.
func injectLateBatch(r *run, g generator, _ []*cluster.Process) (string, func()) {
	c := r.cluster
	s := &faultSequence{cluster: r.cluster}
	nonceAge := selectOne(g, lastValidNonceAge, g.drawTime(2*clock.Second, 5*clock.Second))
	depose := selectOne(g, (*cluster.Process).Kill, (*cluster.Process).Pause, (*cluster.Process).Terminate)
	var deposed *cluster.Process
	var deposedAt, deliverAt clock.Millis
	c.AddInterceptor(func(m *cluster.Message) {
		batch, isBatch := m.Payload.(*message.Batch)
		if !isBatch || s.hasEnded {
			return
		}
		if deposed == nil {
			deposed = m.From
			deposedAt = m.SentAt
			s.addStep(0, 0, func() func() { return depose(deposed) })
		}
		if m.From == deposed && m.SentAt == deposedAt {
			r.delayBatch(m, batch, nonceAge)
			deliverAt = m.DeliverAt
		} else if m.DeliverAt <= deliverAt {
			m.DeliverAt = deliverAt + cluster.Quantum
		}
	})
	return fmt.Sprintf("or another leader, at a nonce age of %d ms", nonceAge), s.end
}
