package popagent

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// encode returns the state that a successor needs. It omits the gate's sessions, so a repeated check counts once more.
func (p *popState) encode(id topology.PopID) *message.PopHandover {
	encoded := &message.PopHandover{
		Pop: uint32(id), Adverts: p.tokens.adverts.encode(), IsDeclared: p.isDeclared,
		Used: p.tokens.used.encode(), Arrivals: p.gate.arrivals.encode(), Market: p.market.Encode(),
		ShareLimit: &message.ShareLimit{Weight: p.shareLimit.weight, TotalWeight: p.shareLimit.totalWeight, UntilMs: int64(p.shareLimit.until)},
	}
	for _, account := range p.tokens.accounts.list {
		encoded.Accounts = append(encoded.Accounts, account.encode())
	}
	for _, lease := range p.leases {
		encoded.Leases = append(encoded.Leases, lease.encode())
	}
	return encoded
}

// restore replaces the state of p, which has admitted nobody. Window starts were on the predecessor's clock, so each
// limit and count also applies to those within maxClockDifference.
func (p *popState) restore(encoded *message.PopHandover) {
	p.isRestored = true
	p.tokens.adverts = decodeAdverts(encoded.Adverts)
	p.tokens.used.restore(encoded.Used)
	p.gate.arrivals.restore(encoded.Arrivals)
	p.tokens.accounts = accountTable{}
	for _, account := range encoded.Accounts {
		p.tokens.accounts.add(decodeAccount(account))
	}
	p.leases = decodeLeases(encoded.Leases)
	limit := encoded.ShareLimit
	p.shareLimit = shareLimit{share{limit.GetWeight(), limit.GetTotalWeight()}, clock.Millis(limit.GetUntilMs()) + maxClockDifference}
	p.market.Restore(encoded.Market)
}

func (l *edgeLease) encode() *message.HeadroomLease {
	return &message.HeadroomLease{
		Edge: string(l.edge), StartedAtMs: int64(l.startedAt), RenewedAtMs: int64(l.renewedAt),
		ConflictAtMs: int64(l.conflictAt), HeldAtMs: int64(l.heldAt), Weight: l.weight,
	}
}

func decodeLeases(encoded []*message.HeadroomLease) (decoded edgeLeases) {
	for _, lease := range encoded {
		decoded = append(decoded, edgeLease{
			edge: topology.NodeID(lease.Edge), weight: lease.Weight, startedAt: clock.Millis(lease.StartedAtMs), renewedAt: clock.Millis(lease.RenewedAtMs),
			conflictAt: clock.Millis(lease.ConflictAtMs), heldAt: clock.Millis(lease.HeldAtMs),
		})
	}
	return decoded
}

func (a amount) encode() *message.Arrivals { return &message.Arrivals{Count: a.count, Kbps: a.kbps} }

func decodeAmount(encoded *message.Arrivals) amount {
	return amount{encoded.GetCount(), encoded.GetKbps()}
}

func (a *adverts) encode() *message.Adverts {
	encoded := &message.Adverts{
		HorizonMs: int64(a.horizon), BlockedUntilMs: int64(a.blockedUntil), TakeoverStartedAtMs: int64(a.takeoverStartedAt),
		LastReportAtMs: int64(a.lastReportAt), LastValidForMs: int64(a.lastValidFor), EffectiveAtMs: int64(a.effectiveAt),
	}
	for _, span := range a.spans {
		encoded.Spans = append(encoded.Spans, &message.AdvertSpan{
			FirstStartMs: int64(span.firstStart), LastStartMs: int64(span.lastStart), Limit: span.limit.encode(),
		})
	}
	for _, answer := range a.acknowledgements {
		encoded.Acknowledgements = append(encoded.Acknowledgements, &message.AdvertAcknowledgement{
			ReportAtMs: int64(answer.reportAt), EffectiveAtMs: int64(answer.effectiveAt),
		})
	}
	return encoded
}

func decodeAdverts(encoded *message.Adverts) adverts {
	decoded := adverts{
		horizon: clock.Millis(encoded.HorizonMs), blockedUntil: clock.Millis(encoded.BlockedUntilMs) + maxClockDifference,
		takeoverStartedAt: clock.Millis(encoded.TakeoverStartedAtMs), effectiveAt: clock.Millis(encoded.EffectiveAtMs),
		lastReportAt: clock.Millis(encoded.LastReportAtMs), lastValidFor: clock.Millis(encoded.LastValidForMs),
	}
	for _, span := range encoded.Spans {
		decoded.spans = append(decoded.spans, advertSpan{
			firstStart: clock.Millis(span.FirstStartMs) - maxClockDifference,
			lastStart:  clock.Millis(span.LastStartMs) + maxClockDifference,
			limit:      decodeAmount(span.Limit),
		})
	}
	for _, answer := range encoded.Acknowledgements {
		decoded.acknowledgements = append(decoded.acknowledgements, acknowledgement{clock.Millis(answer.ReportAtMs), clock.Millis(answer.EffectiveAtMs)})
	}
	return decoded
}

func (a *tokenAccount) encode() *message.TokenAccount {
	encoded := &message.TokenAccount{
		EdgeIncarnation: a.edgeIncarnation, IsLocal: a.isLocal, ReportedAtMs: int64(a.reportedAt),
		Used: a.used.encode(), Undirected: a.undirected.encode(),
	}
	for _, grant := range a.grants {
		encoded.Grants = append(encoded.Grants, &message.IssuedGrant{
			RequestMs: int64(grant.requestAt), ValidUntilMs: int64(grant.validUntil), UsedLimit: grant.usedLimit.encode(),
		})
	}
	return encoded
}

func decodeAccount(encoded *message.TokenAccount) *tokenAccount {
	account := &tokenAccount{
		edgeIncarnation: encoded.EdgeIncarnation, isLocal: encoded.IsLocal, reportedAt: clock.Millis(encoded.ReportedAtMs),
		used: decodeAmount(encoded.Used), undirected: decodeAmount(encoded.Undirected),
	}
	for _, grant := range encoded.Grants {
		account.grants = append(account.grants, issuedGrant{
			requestAt: clock.Millis(grant.RequestMs), validUntil: clock.Millis(grant.ValidUntilMs), usedLimit: decodeAmount(grant.UsedLimit),
		})
	}
	return account
}

func (w *windowCounts) encode() (encoded []*message.WindowCount) {
	for _, bucket := range w.buckets {
		if bucket.total.count > 0 {
			encoded = append(encoded, &message.WindowCount{BucketIndex: int64(bucket.index), Total: bucket.total.encode()})
		}
	}
	return encoded
}

func (w *windowCounts) restore(encoded []*message.WindowCount) {
	const spread = maxClockDifference / bucketDuration
	for _, next := range encoded {
		for index := clock.Millis(next.BucketIndex) - spread; index <= clock.Millis(next.BucketIndex)+spread; index++ {
			if total := w.openBucket(index); total != nil {
				*total = total.max(decodeAmount(next.Total))
			}
		}
	}
}
