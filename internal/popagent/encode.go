package popagent

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// encode returns the state that an heir needs. It omits the gate's sessions, so a repeated check counts once more.
func (p *popState) encode(now clock.Millis, id topology.PopID, grantingUntil clock.Millis, reserved admissionTotals) *message.PopHandover {
	encoded := &message.PopHandover{
		Pop: uint32(id), Adverts: p.tokens.adverts.encode(), IsDeclared: p.isDeclared,
		Used: p.tokens.used.encode(now), Arrivals: p.gate.arrivals.encode(now),
		ShareLimit: &message.ShareLimit{Weight: p.shareLimit.weight, TotalWeight: p.shareLimit.totalWeight, UntilMs: int64(p.shareLimit.until)},
		TakenAtMs:  int64(now), GrantingUntilMs: int64(grantingUntil), ReservedTokens: reserved.tokens.encode(), ReservedArrivals: reserved.arrivals.encode(),
	}
	for _, lease := range p.leases {
		encoded.Leases = append(encoded.Leases, lease.encode())
	}
	return encoded
}

// restore continues from encoded, and counts its reservation as spent. Window starts were on the sender's clock, so each
// limit and count also applies to those within maxClockDifference.
func (p *popState) restore(now clock.Millis, encoded *message.PopHandover) {
	// Only a declared headroom can be held by both agents. Otherwise the sender's counts include those of p that matter.
	merge := amount.max
	if p.isHeld(now) {
		merge = amount.add
	}
	takenAt, grantingUntil := clock.Millis(encoded.TakenAtMs), clock.Millis(encoded.GrantingUntilMs)
	earliest, latest := takenAt-maxClockDifference, grantingUntil+landingDelay+maxClockDifference
	p.tokens.used.restore(encoded.Used, merge)
	p.tokens.used.add(earliest, latest+tokenLifetime, decodeAmount(encoded.ReservedTokens))
	p.gate.arrivals.restore(encoded.Arrivals, merge)
	p.gate.arrivals.add(earliest, latest, decodeAmount(encoded.ReservedArrivals))
	p.tokens.adverts = decodeAdverts(encoded.Adverts)
	p.tokens.adverts.doubtOffers(takenAt, grantingUntil)
	p.leases.inherit(now, decodeLeases(encoded.Leases), grantingUntil)
	if limit := encoded.ShareLimit; clock.Millis(limit.GetUntilMs()) > now {
		inherited := share{limit.Weight, limit.TotalWeight}
		p.shareLimit = shareLimit{p.shareLimit.limitShare(now, inherited), max(p.shareLimit.until, clock.Millis(limit.UntilMs)+maxClockDifference)}
	}
	if encoded.Market != nil {
		p.market.Restore(encoded.Market)
	}
}

func (l *edgeLease) encode() *message.HeadroomLease {
	return &message.HeadroomLease{
		Edge: string(l.edge), StartedAtMs: int64(l.startedAt), RenewedAtMs: int64(l.renewedAt),
		ConflictAtMs: int64(l.conflictAt), HeldAtMs: int64(l.heldAt), Weight: l.weight, YieldedAtMs: int64(l.yieldedAt),
	}
}

func decodeLeases(encoded []*message.HeadroomLease) (decoded edgeLeases) {
	for _, lease := range encoded {
		decoded = append(decoded, edgeLease{
			edge: topology.NodeID(lease.Edge), weight: lease.Weight, startedAt: clock.Millis(lease.StartedAtMs), renewedAt: clock.Millis(lease.RenewedAtMs),
			conflictAt: clock.Millis(lease.ConflictAtMs), heldAt: clock.Millis(lease.HeldAtMs), yieldedAt: clock.Millis(lease.YieldedAtMs),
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
		AddressedAtMs: int64(a.addressedAt), MinEffectiveAtMs: int64(a.minEffectiveAt),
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
		addressedAt: clock.Millis(encoded.AddressedAtMs), minEffectiveAt: clock.Millis(encoded.MinEffectiveAtMs),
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

// encode returns the totals of the windows that an arrival from now on can land in.
func (w *windowCounts) encode(now clock.Millis) *message.WindowCounts {
	firstIndex := (now - admissionWindow - 2*maxClockDifference) / bucketDuration
	lastIndex := firstIndex - 1
	for _, bucket := range w.buckets {
		if bucket.total.count > 0 {
			lastIndex = max(lastIndex, bucket.index)
		}
	}
	length := lastIndex - firstIndex + 1
	encoded := &message.WindowCounts{FirstBucketIndex: int64(firstIndex), Counts: make([]int64, length), Kbps: make([]int64, length)}
	for offset := range length {
		total := w.findHighestTotal(firstIndex+offset, firstIndex+offset)
		encoded.Counts[offset], encoded.Kbps[offset] = total.count, total.kbps
	}
	return encoded
}

func (w *windowCounts) restore(encoded *message.WindowCounts, merge func(own, inherited amount) amount) {
	const spread = int(maxClockDifference / bucketDuration)
	length := min(len(encoded.GetCounts()), len(encoded.GetKbps()))
	for offset := -spread; offset < length+spread; offset++ {
		var highest amount
		for source := max(offset-spread, 0); source <= min(offset+spread, length-1); source++ {
			highest = highest.max(amount{encoded.Counts[source], encoded.Kbps[source]})
		}
		if total := w.openBucket(clock.Millis(encoded.GetFirstBucketIndex()) + clock.Millis(offset)); total != nil {
			*total = merge(*total, highest)
		}
	}
}
