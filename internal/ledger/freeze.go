package ledger

import (
	"slices"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// retainedFreezeCount bounds the freeze orders that the state remembers as recorded. It exceeds what a node passes on.
const retainedFreezeCount = 64

// AuditFreezes proposes a record for each of orders that the log lacks, if this replica leads. The caller repeats it,
// since a proposal may be lost.
func (l *Ledger) AuditFreezes(now clock.Millis, orders []*message.Freeze) {
	if l.leadership == nil || now-l.leadership.freezeProposedAt < proposalTimeout {
		return
	}
	for _, order := range orders {
		if l.state.isFreezeUnaudited(order) {
			l.leadership.freezeProposedAt = now
			l.proposeOrLog(now, &message.LedgerRecord{Change: &message.LedgerRecord_Freeze{Freeze: order}})
		}
	}
}

// GetLastFreezeTime returns the time of the newest freeze order in the log, or 0.
func (s *State) GetLastFreezeTime() clock.Millis {
	if len(s.auditedFreezesMs) == 0 {
		return 0
	}
	return clock.Millis(s.auditedFreezesMs[len(s.auditedFreezesMs)-1])
}

func (s *State) isFreezeUnaudited(order *message.Freeze) bool {
	index, found := slices.BinarySearch(s.auditedFreezesMs, order.ChangedAtMs)
	return !found && (index > 0 || len(s.auditedFreezesMs) < retainedFreezeCount)
}

func (s *State) applyFreeze(order *message.Freeze) {
	if s.isFreezeUnaudited(order) {
		times := slices.Sorted(slices.Values(append(s.auditedFreezesMs, order.ChangedAtMs)))
		s.auditedFreezesMs = times[max(0, len(times)-retainedFreezeCount):]
	}
}
