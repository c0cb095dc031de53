package controller

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	// secondaryDelay is how long a round waits for the preferred aggregator before it asks the other.
	secondaryDelay clock.Millis = 150
	// roundTimeout is how long a round waits in all.
	roundTimeout clock.Millis = 400
	// maxSummaryLag is the age of a summary's newest measurement beyond which the other aggregator may know more.
	maxSummaryLag clock.Millis = 1500
	// balancingPause is how long a shard keeps its leader after a gap in its telemetry.
	balancingPause = 5 * clock.Second
	// idleTimeout is the gap after which a shard counts as having no viewers.
	idleTimeout = clock.Minute
)

// summaryRound fetches one period's summary, from the aggregator that last had the best one.
type summaryRound struct {
	// startedAt is 0 between rounds.
	startedAt               clock.Millis
	askedCount, answerCount int
	best                    *message.Summary
	// isComplete marks a round that only waits for the leader's issueFrom.
	isComplete bool
	// preferred indexes the shard's aggregators; bestIndex becomes the next round's preferred.
	preferred, bestIndex int
}

func (l *leader) startRound(now clock.Millis) {
	l.round = summaryRound{startedAt: now, preferred: l.round.bestIndex, bestIndex: l.round.bestIndex}
	l.askNextAggregator()
}

func (l *leader) askNextAggregator() {
	if aggregators := l.listAggregators(); l.round.askedCount < len(aggregators) {
		aggregator := aggregators[(l.round.preferred+l.round.askedCount)%len(aggregators)]
		l.round.askedCount++
		l.controller.env.Send(aggregator, &message.SummaryRequest{Shard: uint32(l.shard)})
	}
}

func (l *leader) advanceRound(now clock.Millis) {
	if elapsed := now - l.round.startedAt; elapsed >= roundTimeout || l.round.isComplete {
		l.finishRound(now)
	} else if elapsed >= secondaryDelay {
		l.askNextAggregator()
	}
}

func (l *leader) recordSummary(now clock.Millis, from topology.NodeID, summary *message.Summary) {
	round := &l.round
	aggregators := l.listAggregators()
	index := slices.Index(aggregators, from)
	if round.startedAt == 0 || index < 0 || clock.Millis(summary.CreatedAtMs) < round.startedAt-roundTimeout-clock.Second {
		return
	}
	if !l.getTopology().SharesCohortIndices(summary.DeviceClassCount) {
		return
	}
	round.answerCount++
	if round.best == nil || summary.NewestMs > round.best.NewestMs {
		round.best = summary
		round.bestIndex = index
	}
	if now-clock.Millis(summary.NewestMs) <= maxSummaryLag || round.answerCount >= len(aggregators) {
		l.finishRound(now)
	} else {
		l.askNextAggregator()
	}
}

func (l *leader) finishRound(now clock.Millis) {
	if now < l.issueFrom && l.round.startedAt >= l.issueFrom-secondaryDelay {
		l.round.isComplete = true
		return
	}
	summary := l.round.best
	startedAt := l.round.startedAt
	l.round.startedAt = 0
	l.round.best = nil
	if summary != nil {
		l.eventsPerSecond = summary.EventsPerSecond
	}
	l.trackTelemetryGap(now, startedAt, summary)
	record := l.buildRecord(now, summary)
	if l.mayIssue(now) {
		record.Subscription, record.Defaults = l.planSubscription(now), l.findChangedDefaults()
		record.Groups = l.planGroups(now, record, summary)
		l.issue(now, record)
	}
}

// trackTelemetryGap shortens the recovery from a gap in telemetry, as after a restart of all edges. summary is from
// the round that began at startedAt.
func (l *leader) trackTelemetryGap(now, startedAt clock.Millis, summary *message.Summary) {
	if now < l.issueFrom && summary.GetOldestMs() == 0 {
		l.doubleRateUntil = l.issueFrom + telemetryReturnTime
	}
	l.newestMeasuredAt = max(l.newestMeasuredAt, clock.Millis(summary.GetNewestMs()))
	gap := now - l.newestMeasuredAt
	hadGap := l.hasTelemetryGap
	l.hasTelemetryGap = gap > maxSummaryLag
	if l.hasTelemetryGap && gap < idleTimeout {
		// A transfer would interrupt decisions for another second.
		l.controller.host.PostponeBalancing(replica.GroupID(l.shard), balancingPause)
	} else if hadGap && !l.hasTelemetryGap && now >= l.issueFrom {
		l.doubleRateUntil = now + telemetryReturnTime
		l.nextRoundAt = min(l.nextRoundAt, startedAt+clock.FromDuration(l.getTopology().Deployment.Policy.Period)/2)
	}
}
