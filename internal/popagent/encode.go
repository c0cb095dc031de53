package popagent

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

// encode returns the state that a successor needs. It omits the gate's sessions, so a repeated check counts once more.
func (p *popState) encode(id topology.PopID) *message.PopHandover {
	encoded := &message.PopHandover{
		Pop: uint32(id), LastReportAtMs: int64(p.tokens.adverts.lastReportAt),
		Used: p.tokens.used.encode(), Arrivals: p.gate.arrivals.encode(), Market: p.market.Encode(),
	}
	for _, span := range p.tokens.adverts.spans {
		encoded.Adverts = append(encoded.Adverts, &message.AdvertSpan{
			FirstStartMs: int64(span.firstStart), LastStartMs: int64(span.lastStart), Headroom: span.headroom,
		})
	}
	for _, account := range p.tokens.accounts {
		next := &message.TokenAccount{
			EdgeIncarnation: account.edgeIncarnation, IsLocal: account.isLocal, ReportedAtMs: int64(account.reportedAt), UsedCount: account.usedCount,
		}
		for _, grant := range account.grants {
			next.Grants = append(next.Grants, &message.IssuedGrant{
				RequestMs: int64(grant.requestAt), ValidUntilMs: int64(grant.validUntil), UsedLimit: grant.usedLimit,
			})
		}
		encoded.Accounts = append(encoded.Accounts, next)
	}
	return encoded
}

// restore replaces the state of p, which has admitted nobody. Window starts were on the predecessor's clock, so each
// limit and count also applies to those within maxClockDifference.
func (p *popState) restore(encoded *message.PopHandover) {
	p.isRestored, p.tokens = true, tokenPool{adverts: adverts{lastReportAt: clock.Millis(encoded.LastReportAtMs)}}
	for _, span := range encoded.Adverts {
		p.tokens.adverts.spans = append(p.tokens.adverts.spans, advertSpan{
			max(0, clock.Millis(span.FirstStartMs)-maxClockDifference), clock.Millis(span.LastStartMs) + maxClockDifference, span.Headroom,
		})
	}
	p.tokens.used.restore(encoded.Used)
	p.gate.arrivals.restore(encoded.Arrivals)
	for _, account := range encoded.Accounts {
		next := &tokenAccount{
			edgeIncarnation: account.EdgeIncarnation, isLocal: account.IsLocal, reportedAt: clock.Millis(account.ReportedAtMs), usedCount: account.UsedCount,
		}
		for _, grant := range account.Grants {
			next.grants = append(next.grants, issuedGrant{clock.Millis(grant.RequestMs), clock.Millis(grant.ValidUntilMs), grant.UsedLimit})
		}
		p.tokens.accounts = append(p.tokens.accounts, next)
	}
	p.market.Restore(encoded.Market)
}

func (w *windowCounts) encode() (encoded []*message.WindowCount) {
	for _, bucket := range w.buckets {
		if bucket.count > 0 {
			encoded = append(encoded, &message.WindowCount{BucketIndex: int64(bucket.index), Count: bucket.count})
		}
	}
	return encoded
}

func (w *windowCounts) restore(encoded []*message.WindowCount) {
	const spread = maxClockDifference / bucketDuration
	for _, next := range encoded {
		for index := clock.Millis(next.BucketIndex) - spread; index <= clock.Millis(next.BucketIndex)+spread; index++ {
			if count := w.openBucket(index); count != nil {
				*count = max(*count, next.Count)
			}
		}
	}
}
