package group

import (
	"cmp"
	"slices"
	"sort"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// retention and maxHistoryLength bound a History, and so the DVR window whose URLs never change.
	retention        = 4 * clock.Hour
	maxHistoryLength = 4096
)

// History is the decisions for one PoP, oldest first. Its elements are never modified, so a copy needs no lock.
type History []*message.GroupDecision

// Find returns the decision for a segment that was published at publishedAt, or nil.
func (h History) Find(publishedAt clock.Millis) *message.GroupDecision {
	return h[:h.countEffective(publishedAt)].GetNewest()
}

// countEffective returns the number of decisions that have taken effect by publishedAt.
func (h History) countEffective(publishedAt clock.Millis) int {
	return sort.Search(len(h), func(index int) bool { return clock.Millis(h[index].EffectiveAtMs) > publishedAt })
}

// findAfter returns the index of the first decision after sequence, or the length of h.
func (h History) findAfter(sequence uint64) int {
	return sort.Search(len(h), func(index int) bool { return h[index].Sequence > sequence })
}

// GetNewest returns the last decision, or nil.
func (h History) GetNewest() *message.GroupDecision {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

// Log is a shard's group decisions. The shard's replicas build it with Commit, and the edges copy it with Apply.
//
// Invariants: sequences ascend; only a cancellation takes effect before the CompleteUntil that preceded it; a raise had a
// confirmed budget, and evidence of at most telemetry.MaxUsableAge. The zero value is empty.
type Log struct {
	// histories is indexed by PopID.
	histories                    []History
	sequence, firstValidSequence uint64
	completeUntil                clock.Millis
}

// GetHistory returns the decisions for pop.
func (l *Log) GetHistory(pop topology.PopID) History {
	if int(pop) >= len(l.histories) {
		return nil
	}
	return l.histories[pop]
}

// GetSequence returns the newest sequence, or 0.
func (l *Log) GetSequence() uint64 { return l.sequence }

// GetCompleteUntil returns the time before which no missing decision takes effect, or 0 if the log has had no update.
func (l *Log) GetCompleteUntil() clock.Millis { return l.completeUntil }

// Commit applies the group decisions of a record that counts as a batch, and takes ownership of them. It drops a raise
// that lacks fresh evidence or a confirmed budget.
func (l *Log) Commit(record *message.ShardRecord) {
	if record.Groups == nil {
		return
	}
	// A predecessor's clock may have been ahead by any amount, so only a permitted offset delays the decisions.
	proposedAt := clock.Millis(record.Groups.CompleteUntilMs)
	l.completeUntil = min(max(l.completeUntil, proposedAt), proposedAt+2*clock.MaxSkew)
	if first := record.Groups.CancelledSequence; first != 0 {
		l.cancel(record.Epoch, first)
	}
	for _, next := range record.Groups.Decisions {
		previous := l.GetHistory(topology.PopID(next.Pop)).GetNewest()
		isFresh := clock.Millis(record.IssuedAtMs-next.EvidenceAtMs) <= telemetry.MaxUsableAge
		if next.Pop < uint32(topology.NoPop) && (isFresh && record.BudgetConfirmed || !IsRaise(previous, next)) {
			next.Epoch, next.Sequence, next.EffectiveAtMs = record.Epoch, l.getNextSequence(), int64(l.completeUntil)
			l.append(next)
		}
	}
}

// IsOverdue reports whether origins without the decisions after delivered have listed segments to which one of those applies.
func (l *Log) IsOverdue(now clock.Millis, delivered uint64) bool {
	return slices.ContainsFunc(l.histories, func(history History) bool {
		index := history.findAfter(delivered)
		return index < len(history) && now >= clock.Millis(history[index].EffectiveAtMs)+MaxDecisionWait
	})
}

// cancel replaces the decisions from the sequence first on with a repetition of their predecessor.
func (l *Log) cancel(epoch, first uint64) {
	for pop, history := range l.histories {
		if index := history.findAfter(first - 1); index < len(history) {
			kept := history[:index].GetNewest()
			if history[index].IsFinal {
				kept = history[index]
			}
			l.append(&message.GroupDecision{
				Epoch: epoch, Sequence: l.getNextSequence(), EffectiveAtMs: history[index].EffectiveAtMs, Pop: uint32(pop),
				CeilingsKbps: kept.GetCeilingsKbps(), Limits: kept.GetLimits(), IsFinal: true,
			})
		}
	}
}

// Resume skips the sequences to skippedTo after a restore. The lost decisions may have been cuts, so every PoP that has had
// a decision starts again from the lowest rung.
func (l *Log) Resume(epoch, skippedTo uint64, at clock.Millis) {
	if l.completeUntil == 0 {
		return
	}
	l.firstValidSequence = max(l.sequence, skippedTo) + 1
	for pop, history := range l.histories {
		if len(history) > 0 {
			l.append(&message.GroupDecision{
				Epoch: epoch, Sequence: l.getNextSequence(), EffectiveAtMs: int64(at), Pop: uint32(pop), CeilingsKbps: make([]uint32, config.MaxDeviceClassCount), IsFinal: true,
			})
		}
	}
}

func (l *Log) getNextSequence() uint64 { return max(l.sequence+1, l.firstValidSequence) }

func (l *Log) append(next *message.GroupDecision) {
	for int(next.Pop) >= len(l.histories) {
		l.histories = append(l.histories, nil)
	}
	history := l.histories[next.Pop]
	for len(history) > 0 && history.GetNewest().EffectiveAtMs >= next.EffectiveAtMs {
		// That decision is cancelled, or is from a clock that was ahead.
		history = slices.Clip(history[:len(history)-1])
	}
	for len(history) >= maxHistoryLength || len(history) > 1 && clock.Millis(next.EffectiveAtMs-history[1].EffectiveAtMs) > retention {
		history = history[1:]
	}
	l.histories[next.Pop] = append(history, next)
	l.sequence = next.Sequence
}

// BuildUpdate returns what a copy of the log of shard lacks if its newest sequence is known, or nil if l has had no update.
func (l *Log) BuildUpdate(shard topology.ShardID, known uint64) *message.GroupUpdate {
	if l.completeUntil == 0 {
		return nil
	}
	if known < l.firstValidSequence || known > l.sequence {
		known = 0
	}
	return &message.GroupUpdate{
		Shard: uint32(shard), AfterSequence: known, CompleteUntilMs: int64(l.completeUntil), FirstValidSequence: l.firstValidSequence, Decisions: l.ListAfter(known),
	}
}

// ListAfter returns the decisions of all PoPs that follow sequence, in their order.
func (l *Log) ListAfter(sequence uint64) (decisions []*message.GroupDecision) {
	for _, history := range l.histories {
		decisions = append(decisions, history[history.findAfter(sequence):]...)
	}
	slices.SortFunc(decisions, func(a, b *message.GroupDecision) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return decisions
}

// Apply adds update, which may be nil, unless it leaves a gap after l or has a lower sequence.
func (l *Log) Apply(update *message.GroupUpdate) {
	sequence := max(update.GetAfterSequence(), History(update.GetDecisions()).GetNewest().GetSequence())
	if update == nil || update.AfterSequence > l.sequence || sequence < l.sequence && update.FirstValidSequence <= l.sequence {
		return
	}
	replaced := *l
	if update.AfterSequence == 0 {
		*l = Log{}
	}
	for _, next := range update.Decisions {
		if next.Sequence > l.sequence && next.Pop < uint32(topology.NoPop) {
			if update.AfterSequence == 0 && next.Sequence >= update.FirstValidSequence {
				l.keepLostDecisions(&replaced, topology.PopID(next.Pop), update.FirstValidSequence)
			}
			l.append(next)
		}
	}
	l.completeUntil, l.firstValidSequence = clock.Millis(update.CompleteUntilMs), update.FirstValidSequence
}

// keepLostDecisions gives pop the decisions of replaced from before a restore, if the backup lacked some. Segments were listed under them.
func (l *Log) keepLostDecisions(replaced *Log, pop topology.PopID, firstValidSequence uint64) {
	history := replaced.GetHistory(pop)
	history = slices.Clip(history[:history.findAfter(max(firstValidSequence, 1)-1)])
	if restored := l.GetHistory(pop); len(restored) > 0 && history.GetNewest().GetSequence() > restored.GetNewest().Sequence {
		l.histories[pop] = history
	}
}

// IsRaise reports whether next may give some group a higher rung than previous, which may be nil.
func IsRaise(previous, next *message.GroupDecision) bool {
	for device := range config.MaxDeviceClassCount {
		if GetCeiling(next, device) > GetCeiling(previous, device) {
			return true
		}
	}
	return slices.ContainsFunc(previous.GetLimits(), func(limit *message.GroupLimit) bool { return !HasLimit(next, limit) })
}

// HasLimit reports whether a limit of decision is at least as strict as limit.
func HasLimit(decision *message.GroupDecision, limit *message.GroupLimit) bool {
	return slices.ContainsFunc(decision.GetLimits(), func(own *message.GroupLimit) bool {
		return own.Device == limit.Device && own.Kbps <= limit.Kbps && (own.Channel == nil || limit.Channel != nil && *own.Channel == *limit.Channel)
	})
}

// Schedule is what a playlist of one shard and PoP depends on at the time Now.
type Schedule struct {
	History
	// CompleteUntil is that of the Log, or 0 if the decisions are unknown.
	Now, CompleteUntil clock.Millis
}

// GetSchedule returns the schedule of pop at now.
func (l *Log) GetSchedule(now clock.Millis, pop topology.PopID) Schedule {
	return Schedule{History: l.GetHistory(pop), Now: now, CompleteUntil: l.completeUntil}
}
