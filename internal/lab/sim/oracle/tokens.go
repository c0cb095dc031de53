package oracle

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// tokenMemory covers every advert and arrival that can limit a grant.
	tokenMemory = 17 * clock.Second
	// If a PoP's free headroom is minFreeCount or more, the edges must hold minHeldShare of it. With what its agents can still
	// grant, they must reach minUsableShare.
	minHeldShare   = 0.1 / 3
	minUsableShare = 1.0 / 3
	minFreeCount   = 10
	// tokenSampleTime is the time before the deadline in which the edges' tokens are counted.
	tokenSampleTime = 2 * clock.Second
	// tokenRoundTrip is the time from the delivery of an advert until every edge has had a grant from it.
	tokenRoundTrip clock.Millis = 500
	// periodicAdvertLifetime is the age of a periodic advert up to which a token lands before the next can take effect.
	periodicAdvertLifetime clock.Millis = 2500
)

type tokenCounts struct {
	used, limit int64
}

// popTokens describes one PoP in the tokenMemory before a deadline.
type popTokens struct {
	advertCount                  int
	lowestHeadroom, arrivalCount int64
	// discardedCount counts the tokens spent on reports that a fault delayed beyond the reply timeout, and on moves that
	// a standard player refused. No arrival follows, but an edge cannot know that.
	discardedCount int64
	byEdge         map[*cluster.Process]*tokenCounts
	// mostHeldCount is the highest number of tokens that the edges held at once in the tokenSampleTime.
	mostHeldCount int64
	// mostUsableCount is the same with the tokens that the granting agent had left.
	mostUsableCount int64
	// advertKnownUntil is 0, or the time from which the next periodic advert is overdue. That one may have a headroom of 0.
	advertKnownUntil clock.Millis
}

// expectTokens checks that the edges hold a part of each PoP's free headroom at deadline, so none is unusable.
func (o *Oracle) expectTokens(deadline clock.Millis) {
	c := o.simulation.Cluster
	pops := make([]popTokens, len(o.topology.Pops))
	for index := range pops {
		pops[index].byEdge = map[*cluster.Process]*tokenCounts{}
	}
	o.simulation.OnRecord = append(o.simulation.OnRecord, func(record history.Record) {
		if id, isPop := o.topology.FindPop(record.Pop); isPop && clock.Millis(record.TimeMs) <= deadline {
			pops[id].observeRecord(record, deadline-clock.Millis(record.TimeMs))
		}
	})
	o.simulation.OnReply = append(o.simulation.OnReply, func(exchange *engine.Exchange) {
		if exchange.HandledAt < deadline-tokenMemory || exchange.RequestDelay <= player.ReplyTimeout {
			return
		}
		for _, directive := range exchange.Directives {
			if directive.MoveTo != topology.NoPop {
				pops[directive.MoveTo].discardedCount++
			}
		}
	})
	o.simulation.OnRequest = append(o.simulation.OnRequest, func(exchange *engine.Exchange) {
		for index := range exchange.Polls {
			poll := &exchange.Polls[index]
			isRefused := poll.State.Kind == player.Standard && poll.Pathway != topology.NoPop && poll.Pathway == poll.State.PreviousPath
			if isRefused && exchange.SentAt >= deadline-tokenMemory {
				pops[poll.State.Path].discardedCount++
			}
		}
	})
	o.simulation.OnPopReport = append(o.simulation.OnPopReport, func(report *telemetry.PopReport) bool {
		knownUntil := report.At - o.topology.Windows.Origin + periodicAdvertLifetime
		if report.ValidFor == 0 && !o.topology.Pops[report.Pop].IsDeclared && c.Now()+tokenRoundTrip <= min(knownUntil, deadline) {
			pops[report.Pop].advertKnownUntil = knownUntil
		}
		return true
	})
	c.AddInterceptor(func(m *cluster.Message) {
		if m.SentAt < deadline-tokenSampleTime || m.SentAt > deadline {
			return
		}
		switch payload := m.Payload.(type) {
		case *message.TokenRequests:
			for _, request := range payload.Requests {
				// An edge asks both agents of a declared PoP, and takes tokens from one.
				isSimulated := int(request.Pop) < len(pops)
				if isSimulated && (!o.topology.Pops[request.Pop].IsDeclared || request.LeaseHolder != 0) {
					pops[request.Pop].byEdge[m.From] = &tokenCounts{used: request.UsedCount, limit: request.UsedCount}
				}
			}
		case *message.TokenGrants:
			for _, grant := range payload.Grants {
				if grant.ValidUntilMs != 0 && m.From.GetNode() != nil {
					availableCount := m.From.GetNode().Core().(*popagent.Agent).CountAvailableTokens(clock.Millis(payload.RequestMs), topology.PopID(grant.Pop))
					pops[grant.Pop].recordGrant(m.To, grant.UsedLimit, availableCount)
				}
			}
		}
	})
	// Under conditions, a PoP writes its records up to 10 s late.
	o.finalChecks = append(o.finalChecks, func() {
		for id, pop := range pops {
			freeCount := pop.lowestHeadroom - pop.arrivalCount - pop.discardedCount
			isAdvertOverdue := pop.advertKnownUntil != 0 && pop.advertKnownUntil < deadline-tokenSampleTime+tokenRoundTrip
			isShort := float64(pop.mostHeldCount) < minHeldShare*float64(freeCount) || float64(pop.mostUsableCount) < minUsableShare*float64(freeCount)
			if !isAdvertOverdue && freeCount >= minFreeCount && isShort {
				o.result.AddViolation(Liveness, "at %d ms, %s has headroom for %d viewers, and the edges hold %d tokens of %d usable ones",
					deadline, o.topology.Pops[id].Name, freeCount, pop.mostHeldCount, pop.mostUsableCount)
			}
		}
	})
}

func (p *popTokens) observeRecord(record history.Record, age clock.Millis) {
	if age > tokenMemory {
		if record.Type == history.TypeAdvert {
			// It stands if no recent one follows, as for a declared PoP.
			p.lowestHeadroom = record.Headroom
		}
		return
	}
	p.arrivalCount += record.Count
	if record.Type == history.TypeAdvert {
		p.advertCount++
		// After lost reports, the preceding advert still limits the windows of the sample.
		replacesPreceding := p.advertCount == 1 && age >= tokenMemory-clock.Second
		if replacesPreceding || record.Headroom < p.lowestHeadroom {
			p.lowestHeadroom = record.Headroom
		}
	}
}

func (p *popTokens) recordGrant(edge *cluster.Process, usedLimit, availableCount int64) {
	if counts := p.byEdge[edge]; counts != nil {
		counts.limit = usedLimit
	}
	var heldCount int64
	for _, counts := range p.byEdge {
		heldCount += counts.limit - counts.used
	}
	p.mostHeldCount = max(p.mostHeldCount, heldCount)
	p.mostUsableCount = max(p.mostUsableCount, heldCount+availableCount)
}
