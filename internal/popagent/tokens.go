package popagent

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/numeric"
	"kiwara.example/steer/internal/player"
)

const (
	// tokenLifetime is how long a grant may be used; edges renew several times within it.
	tokenLifetime clock.Millis = 1500
	// landingDelay is the longest time, on the agent's clock, from an edge spending a token to the arrival.
	landingDelay = player.ReplyTimeout + clock.MaxSkew
	// standingPercent is the share of undemanded headroom that edges hold, so that first moves need no round trip.
	standingPercent = 60
	// localWeight is the standing share of an edge of the PoP's own region, relative to that of a neighbor's edge.
	localWeight = 3
)

// tokenPool escrows one PoP's headroom.
//
// Invariant: for every admission window, the tokens reported as used that could land in it, plus all tokens that
// edges may have used since or may still use, are at most its advertised headroom.
type tokenPool struct {
	adverts  adverts
	used     windowCounts
	accounts []*tokenAccount
}

// tokenAccount is the state of one edge incarnation. All counts are cumulative, so duplicates are harmless.
type tokenAccount struct {
	edgeIncarnation uint64
	isLocal         bool
	// reportedAt is the edge's time of its newest request, and usedCount its total at that time.
	reportedAt  clock.Millis
	usedCount   int64
	demandCount int64
	// grants are those that the edge may use after reportedAt, oldest first.
	grants []issuedGrant
}

type issuedGrant struct {
	requestAt, validUntil clock.Millis
	usedLimit             int64
}

// countOutstanding returns the tokens that the edge may use after reportedAt. Expiry does not reduce it, because a
// silent edge may have used them.
func (a *tokenAccount) countOutstanding() int64 {
	var outstanding int64
	for _, grant := range a.grants {
		outstanding = max(outstanding, grant.usedLimit-a.usedCount)
	}
	return outstanding
}

// getLastUse returns the latest time at which the edge can use a token that it holds.
func (a *tokenAccount) getLastUse() clock.Millis {
	if len(a.grants) == 0 {
		return a.reportedAt
	}
	return a.grants[len(a.grants)-1].validUntil
}

func (a *tokenAccount) getWeight() int64 {
	if a.isLocal {
		return localWeight
	}
	return 1
}

// settle records the tokens that an edge reports as used. It returns nil for a duplicate or reordered request.
func (p *tokenPool) settle(batch *message.TokenRequests, request *message.TokenRequest, isLocal bool) *tokenAccount {
	sentAt := clock.Millis(batch.SentAtMs)
	index := slices.IndexFunc(p.accounts, func(a *tokenAccount) bool { return a.edgeIncarnation == batch.EdgeIncarnation })
	if index < 0 {
		index = len(p.accounts)
		p.accounts = append(p.accounts, &tokenAccount{edgeIncarnation: batch.EdgeIncarnation, usedCount: request.UsedCount})
	}
	account := p.accounts[index]
	if sentAt <= account.reportedAt || request.UsedCount < account.usedCount {
		return nil
	}
	if usedCount := min(request.UsedCount-account.usedCount, account.countOutstanding()); usedCount > 0 {
		p.used.add(account.reportedAt-clock.MaxSkew, min(sentAt, account.getLastUse())+landingDelay, usedCount)
	}
	account.isLocal, account.reportedAt = isLocal, sentAt
	account.usedCount, account.demandCount = request.UsedCount, max(request.DemandCount, 0)
	account.grants = slices.DeleteFunc(account.grants, func(grant issuedGrant) bool {
		return grant.requestAt < clock.Millis(batch.AcceptedRequestMs) || grant.validUntil < sentAt
	})
	return account
}

// grant issues the reply to the request that account has just settled.
func (p *tokenPool) grant(now clock.Millis, account *tokenAccount) *message.TokenGrant {
	validUntil := min(now+tokenLifetime, p.adverts.getHorizon()-landingDelay)
	if validUntil <= now {
		return &message.TokenGrant{UsedLimit: account.usedCount}
	}
	free := p.used.countFree(&p.adverts, now-clock.MaxSkew, validUntil+landingDelay)
	available := free - (p.countOutstanding() - account.countOutstanding())
	usedLimit := account.usedCount + max(0, min(available, p.computeShare(now, account, free)))
	account.grants = append(account.grants, issuedGrant{account.reportedAt, validUntil, usedLimit})
	return &message.TokenGrant{UsedLimit: usedLimit, ValidUntilMs: int64(validUntil), SpareCount: free}
}

func (p *tokenPool) countOutstanding() int64 {
	var outstanding int64
	for _, account := range p.accounts {
		outstanding += account.countOutstanding()
	}
	return outstanding
}

// computeShare divides free tokens by demand, and a part of the remainder by weight.
func (p *tokenPool) computeShare(now clock.Millis, account *tokenAccount, free int64) int64 {
	totalDemand, totalWeight := account.demandCount, account.getWeight()
	for _, other := range p.accounts {
		if other != account && now-other.reportedAt <= tokenLifetime {
			totalDemand += other.demandCount
			totalWeight += other.getWeight()
		}
	}
	if totalDemand > free {
		return numeric.DivideRoundingUp(free*account.demandCount, totalDemand)
	}
	standing := (free - totalDemand) * account.getWeight() * standingPercent / (100 * totalWeight)
	if account.isLocal && free > totalDemand {
		standing = max(standing, 1)
	}
	return account.demandCount + standing
}

// deleteExpiredAccounts forgets the edges whose last possible arrival has left every window.
func (p *tokenPool) deleteExpiredAccounts(now clock.Millis) {
	p.accounts = slices.DeleteFunc(p.accounts, func(account *tokenAccount) bool {
		return account.getLastUse()+landingDelay+admissionWindow < now-clock.MaxSkew
	})
}
