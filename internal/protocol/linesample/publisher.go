package linesample

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// resendInterval is the longest time between two messages to a ledger. The receipt of an empty one shows a lost disk.
const resendInterval = clock.Second

// Publisher is a Set that sends its changes to each ledger until that has stored them. The zero value is empty.
type Publisher struct {
	Set
	followers map[topology.NodeID]follower
}

type follower struct {
	storedVersion, sentVersion uint64
	sentAt                     clock.Millis
}

// SendChanges sends the next changes to each ledger that has answered the previous ones, or has not for resendInterval.
func (p *Publisher) SendChanges(now clock.Millis, env *role.Environment) {
	t := env.Settings.Topology
	p.DeleteExpired(now, t.Windows)
	if len(p.totals) == 0 {
		return
	}
	for _, ledger := range t.ListNodes(config.RoleLedger) {
		f := p.followers[ledger]
		isReady := f.sentVersion <= f.storedVersion && f.storedVersion < p.version
		if ledger != env.Self && (isReady || now-f.sentAt >= resendInterval) {
			changes := p.EncodeChanges(f.storedVersion)
			changes.Incarnation = env.Incarnation
			p.setFollower(ledger, follower{f.storedVersion, changes.Version, now})
			env.Send(ledger, changes)
		}
	}
}

// RecordReceipt also takes a version below an earlier one, which a ledger has after the loss of its disk.
func (p *Publisher) RecordReceipt(env *role.Environment, from topology.NodeID, receipt *message.LogReceipt) {
	if receipt.Incarnation == env.Incarnation {
		f := p.followers[from]
		if receipt.Version < f.storedVersion {
			f.sentVersion = 0
		}
		f.storedVersion = receipt.Version
		p.setFollower(from, f)
	}
}

func (p *Publisher) setFollower(ledger topology.NodeID, f follower) {
	if p.followers == nil {
		p.followers = map[topology.NodeID]follower{}
	}
	p.followers[ledger] = f
}

// FindStoredVersion returns the highest version that a majority of the ledgers have on their disks.
func (p *Publisher) FindStoredVersion(t *topology.Topology) uint64 {
	var versions []uint64
	for _, ledger := range t.ListNodes(config.RoleLedger) {
		versions = append(versions, p.followers[ledger].storedVersion)
	}
	slices.Sort(versions)
	return versions[(len(versions)-1)/2]
}
