package linesample

import (
	"cmp"
	"maps"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// resendInterval is the longest time between two messages to a ledger. The receipt of an empty one shows a lost disk.
const resendInterval = clock.Second

// pollDuration covers the repeats of a lost message.
const pollDuration = 4 * resendInterval

// Publisher is a Set that sends its changes to each ledger until that has stored them. The zero value is empty.
type Publisher struct {
	Set
	followers map[topology.NodeID]follower
	// Until pollUntil, the ledgers get messages even if the set is empty.
	pollUntil clock.Millis
	// release applies if the publisher is a ledger.
	release releaseSchedule
}

type follower struct {
	storedVersion, sentVersion uint64
	sentAt                     clock.Millis
	// receipt is the last one, or nil.
	receipt *message.LogReceipt
	// answeredAt is what sentAt was at that receipt.
	answeredAt clock.Millis
	// thresholds are from the receipts.
	thresholds map[Key]threshold
}

// GetAnswerTime returns the time of the last message to ledger before its last receipt, or 0.
func (p *Publisher) GetAnswerTime(ledger topology.NodeID) clock.Millis {
	return p.followers[ledger].answeredAt
}

// PollLedgers makes SendChanges exchange a message with each ledger, even if the set is empty.
func (p *Publisher) PollLedgers(now clock.Millis) { p.pollUntil = now + pollDuration }

// SendChanges sends the next changes to each ledger that has answered the previous ones, or has not for resendInterval.
func (p *Publisher) SendChanges(now clock.Millis, env *role.Environment) {
	ledgers := env.Settings.Topology.ListNodes(config.RoleLedger)
	version, completeAt := p.version, now
	if slices.Contains(ledgers, env.Self) {
		p.release.advance(now, p.version)
		version, completeAt = p.release.version, p.release.completeAt
	}
	if len(p.windows) == 0 && now >= p.pollUntil {
		return
	}
	for _, ledger := range ledgers {
		f := p.followers[ledger]
		isReady := f.sentVersion <= f.storedVersion && f.storedVersion < version
		if ledger != env.Self && (isReady || now-f.sentAt >= resendInterval) {
			changes := p.encodeChanges(f.storedVersion, version, f.thresholds)
			changes.Incarnation = env.Incarnation
			if changes.Version == version {
				changes.SentAtMs = int64(completeAt)
			}
			f.sentVersion, f.sentAt = changes.Version, now
			p.setFollower(ledger, f)
			env.Send(ledger, changes)
		}
	}
}

// RecordReceipt also takes a version below an earlier one, which a ledger has after the loss of its disk.
func (p *Publisher) RecordReceipt(env *role.Environment, from topology.NodeID, receipt *message.LogReceipt) {
	if receipt.Incarnation == env.Incarnation {
		f := p.followers[from]
		if receipt.Version < f.storedVersion {
			f.sentVersion, f.thresholds = 0, nil
		}
		if f.thresholds == nil {
			f.thresholds = map[Key]threshold{}
		}
		for _, sample := range receipt.Thresholds {
			f.thresholds[DecodeKey(sample)] = threshold{sample.LineThreshold, sample.DeliveryThreshold}
		}
		if f.receipt.GetFirstOpenWindow() != receipt.GetFirstOpenWindow() {
			maps.DeleteFunc(f.thresholds, func(key Key, _ threshold) bool { return int64(key.Window) < receipt.GetFirstOpenWindow() })
		}
		f.storedVersion, f.receipt, f.answeredAt = receipt.Version, receipt, f.sentAt
		p.markTextHashed(receipt.LastTextHashedWindow)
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
	return FindMajorityValue(t, func(ledger topology.NodeID) uint64 { return p.followers[ledger].storedVersion })
}

// HasMajorityReceipts reports whether a majority of the ledgers have answered. IsTextHashed then covers every confirmed line.
func (p *Publisher) HasMajorityReceipts(t *topology.Topology) bool {
	return FindMajorityValue(t, func(ledger topology.NodeID) int {
		if p.followers[ledger].receipt == nil {
			return 0
		}
		return 1
	}) > 0
}

// IsClosed reports whether p or a ledger drops the lines of window.
func (p *Publisher) IsClosed(t *topology.Topology, window topology.BudgetWindow) bool {
	return p.isDeleted(window) || slices.ContainsFunc(t.ListNodes(config.RoleLedger), func(ledger topology.NodeID) bool {
		receipt := p.followers[ledger].receipt
		return receipt != nil && receipt.FirstOpenWindow != nil && int64(window) < *receipt.FirstOpenWindow
	})
}

// FindMajorityValue returns the highest value that a majority of the ledgers have reached.
func FindMajorityValue[Value cmp.Ordered](t *topology.Topology, getValue func(ledger topology.NodeID) Value) Value {
	var values []Value
	for _, ledger := range t.ListNodes(config.RoleLedger) {
		values = append(values, getValue(ledger))
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
