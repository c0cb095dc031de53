package popagent

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// tokenLifetime is how long a grant may be used; edges renew several times within it.
	tokenLifetime clock.Millis = 1500
	// landingDelay is the longest time, on the agent's clock, from an edge spending a token to the arrival.
	landingDelay = player.ReplyTimeout + clock.MaxSkew
	// confirmationTimeout is how long an edge may confirm no reply before it gets no more tokens, which would be lost too.
	confirmationTimeout clock.Millis = 600
	// standingPercent is the share of undemanded headroom that edges hold, so that steady joins need no round trip. A dead
	// edge takes its part along for a whole window.
	standingPercent = 10
	// If that is under smallStockCount arrivals at the highest rung, an edge gets those, up to maxStandingPercent.
	smallStockCount    = 2
	maxStandingPercent = 60
	// localWeight is the weight of an edge of the PoP's own region, relative to that of a neighbor's edge.
	localWeight = 3
)

// tokenPool escrows one PoP's headroom.
//
// Invariant: for every admission window, the tokens reported as used that could land in it, plus all tokens that
// edges may have used since or may still use, are at most its limit.
type tokenPool struct {
	adverts adverts
	// used also has the arrivals that came without a token.
	used     windowCounts
	accounts accountTable
	// allowance counts the tokens in used.
	allowance allowance
	// gateDemand is what the sessions that wait at the PoP's gate need. Edges do not get it as standing tokens.
	gateDemand amount
	// highestKbps is the highest rung of any channel.
	highestKbps int64
}

// tokenAccount is the state of one edge incarnation. Its totals are cumulative, so duplicates are harmless.
type tokenAccount struct {
	edgeIncarnation uint64
	isLocal         bool
	// reportedAt is the edge's time of its newest request, from which used, undirected, demand and evacuees come.
	reportedAt               clock.Millis
	used, undirected, demand amount
	// evacuees is the part of demand that waits to leave a failed path.
	evacuees amount
	// confirmedAt is the newest request whose reply the edge has confirmed, which the agent learned at progressAt.
	confirmedAt, progressAt clock.Millis
	// grants are those that the edge may use after reportedAt, oldest first.
	grants []issuedGrant
	// summed is the account's part of accountTable.sums.
	summed accountSums
}

type issuedGrant struct {
	requestAt, validUntil clock.Millis
	usedLimit             amount
}

func isLocalEdge(t *topology.Topology, edge topology.NodeID, pop topology.PopID) bool {
	return slices.Contains(t.ListEdgeRegions(edge), t.Pops[pop].Region)
}

func getEdgeWeight(isLocal bool) int64 {
	if isLocal {
		return localWeight
	}
	return 1
}

// countOutstanding returns the tokens that the edge may use after reportedAt. Expiry does not reduce it, because an
// unreachable edge may have used them.
func (a *tokenAccount) countOutstanding() (outstanding amount) {
	for _, grant := range a.grants {
		outstanding = outstanding.max(grant.usedLimit.subtract(a.used))
	}
	return outstanding
}

func (a *tokenAccount) isMissingReplies(now clock.Millis) bool {
	return now-a.progressAt > confirmationTimeout
}

// getLastUse returns the latest time at which the edge can use a token that it holds.
func (a *tokenAccount) getLastUse() clock.Millis {
	lastUse := a.reportedAt
	for _, grant := range a.grants {
		lastUse = max(lastUse, grant.validUntil)
	}
	return lastUse
}

// settle records the arrivals that an edge reports. It returns nil for a duplicate or reordered request.
func (p *tokenPool) settle(now clock.Millis, batch *message.TokenRequests, request *message.TokenRequest, isLocal bool) *tokenAccount {
	sentAt := clock.Millis(batch.SentAtMs)
	used := amount{request.UsedCount, request.UsedKbps}
	undirected := amount{request.UndirectedCount, request.UndirectedKbps}
	account := p.accounts.byIncarnation[batch.EdgeIncarnation]
	if account == nil {
		account = &tokenAccount{edgeIncarnation: batch.EdgeIncarnation, used: used, undirected: undirected}
		p.accounts.add(account)
	}
	if sentAt <= account.reportedAt || !used.covers(account.used) {
		return nil
	}
	// Any use beyond the outstanding tokens was of another agent's.
	if spent := used.subtract(account.used).min(account.countOutstanding()); spent.count > 0 {
		p.used.add(account.reportedAt-clock.MaxSkew, min(sentAt, account.getLastUse())+landingDelay, spent)
		p.allowance.spent = p.allowance.spent.add(spent)
	}
	if seen := undirected.subtract(account.undirected); seen.count > 0 {
		p.used.add(sentAt, sentAt, seen)
	}
	account.isLocal = isLocal
	account.reportedAt = sentAt
	account.used = used
	account.undirected = undirected
	account.demand = amount{request.DemandCount, request.DemandKbps}.max(amount{})
	account.evacuees = amount{request.EvacueeCount, request.EvacueeKbps}.max(amount{})
	if confirmedAt := clock.Millis(batch.AcceptedRequestMs); confirmedAt == 0 || confirmedAt > account.confirmedAt {
		account.confirmedAt, account.progressAt = confirmedAt, now
	}
	if account.isMissingReplies(now) {
		account.demand, account.evacuees = amount{}, amount{}
	}
	account.grants = slices.DeleteFunc(account.grants, func(grant issuedGrant) bool {
		return grant.requestAt < clock.Millis(batch.AcceptedRequestMs) || grant.validUntil < sentAt
	})
	p.accounts.updateSums(now, account)
	return account
}

// grant issues the reply to the request that account has just settled, from the held share of the headroom.
func (p *tokenPool) grant(now clock.Millis, account *tokenAccount, held share) *message.TokenGrant {
	reply := &message.TokenGrant{UsedLimit: account.used.count, UsedKbpsLimit: account.used.kbps, HasKbpsLimit: p.adverts.hasKbpsLimit()}
	validUntil := min(now+tokenLifetime, p.adverts.horizon-landingDelay)
	if validUntil <= now || account.isMissingReplies(now) {
		return reply
	}
	free := p.used.countFree(&p.adverts, held, now-clock.MaxSkew, validUntil+landingDelay)
	others := p.accounts.getSums(now).subtract(account.summed)
	available := free.subtract(others.outstanding)
	granted := available.subtract(others.waitingEvacuees).min(p.computeShare(account, others, free))
	granted = granted.max(available.min(account.evacuees))
	allowed := p.allowance.getRemainder().subtract(others.outstanding)
	if !reply.HasKbpsLimit {
		allowed = amount{min(allowed.count, allowed.kbps/p.highestKbps), granted.kbps}
	}
	p.allowance.isShort = p.allowance.isShort || !allowed.covers(granted)
	granted = granted.min(allowed)
	if !reply.HasKbpsLimit {
		// The edge ignores this bitrate. It counts if a later advert has a limit before the edge has accounted for it.
		granted.kbps = granted.count * p.highestKbps
	}
	usedLimit := account.used.add(granted)
	account.grants = append(account.grants, issuedGrant{account.reportedAt, validUntil, usedLimit})
	p.accounts.updateSums(now, account)
	reply.UsedLimit = usedLimit.count
	reply.UsedKbpsLimit = usedLimit.kbps
	reply.ValidUntilMs = int64(validUntil)
	reply.SpareCount = free.count
	reply.SpareKbps = free.kbps
	return reply
}

// computeShare divides free by demand, and a part of the remainder by weight.
func (p *tokenPool) computeShare(account *tokenAccount, others accountSums, free amount) amount {
	weight := getEdgeWeight(account.isLocal)
	totalWeight := weight + others.weight
	totalDemand := account.demand.add(p.gateDemand).add(others.demand)
	// minimum is what one arrival needs. A smaller share would admit nobody.
	divide := func(free, demand, totalDemand, minimum, smallStock int64) int64 {
		if totalDemand >= free {
			proportional := math.Ceil(float64(free) * float64(demand) / float64(max(totalDemand, 1)))
			return max(int64(proportional), min(demand, minimum))
		}
		equalShare := (free - totalDemand) * weight / totalWeight
		standing := equalShare * standingPercent / 100
		if account.isLocal {
			standing = max(standing, min(smallStock, equalShare*maxStandingPercent/100), min(minimum, free-totalDemand))
		}
		return demand + standing
	}
	arrivalKbps := numeric.DivideRoundingUp(account.demand.kbps, max(account.demand.count, 1))
	return amount{
		count: divide(free.count, account.demand.count, totalDemand.count, 1, smallStockCount),
		kbps:  divide(free.kbps, account.demand.kbps, totalDemand.kbps, arrivalKbps, smallStockCount*p.highestKbps),
	}
}

// deleteExpiredAccounts forgets the edges whose last possible arrival has left every window.
func (p *tokenPool) deleteExpiredAccounts(now clock.Millis) {
	p.accounts.deleteMatches(func(account *tokenAccount) bool {
		return account.getLastUse()+landingDelay+admissionWindow < now-clock.MaxSkew
	})
}
