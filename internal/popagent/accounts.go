package popagent

import (
	"slices"

	"kiwara.example/steer/internal/runtime/clock"
)

// accountSums is what a grant must know of the other accounts. Only outstanding includes those without a request in
// the last tokenLifetime.
type accountSums struct {
	// unmetDemand and waitingEvacuees are those for which their edge holds no token.
	outstanding, demand, unmetDemand, waitingEvacuees amount
	weight                                            int64
}

func (s accountSums) add(other accountSums) accountSums {
	return accountSums{
		s.outstanding.add(other.outstanding), s.demand.add(other.demand), s.unmetDemand.add(other.unmetDemand),
		s.waitingEvacuees.add(other.waitingEvacuees), s.weight + other.weight,
	}
}

func (s accountSums) subtract(part accountSums) accountSums {
	return accountSums{
		s.outstanding.subtract(part.outstanding), s.demand.subtract(part.demand), s.unmetDemand.subtract(part.unmetDemand),
		s.waitingEvacuees.subtract(part.waitingEvacuees), s.weight - part.weight,
	}
}

// accountTable keeps running sums of its accounts, so that the work for a request does not grow with the number of edges.
type accountTable struct {
	list          []*tokenAccount
	byIncarnation map[uint64]*tokenAccount
	// sums is the sum of the accounts' summed. It is stale from staleAt, when the first of them can have fallen silent.
	sums    accountSums
	staleAt clock.Millis
}

func (t *accountTable) add(account *tokenAccount) {
	if t.byIncarnation == nil {
		t.byIncarnation = map[uint64]*tokenAccount{}
	}
	t.list, t.byIncarnation[account.edgeIncarnation], t.staleAt = append(t.list, account), account, 0
}

// updateSums follows each change of account.
func (t *accountTable) updateSums(now clock.Millis, account *tokenAccount) {
	next := accountSums{outstanding: account.countOutstanding()}
	if now-account.reportedAt <= tokenLifetime {
		next.demand, next.waitingEvacuees, next.weight = account.demand, account.evacuees.subtract(next.outstanding), getEdgeWeight(account.isLocal)
		next.unmetDemand = account.demand.subtract(next.outstanding)
		t.staleAt = min(t.staleAt, account.reportedAt+tokenLifetime+1)
	}
	t.sums, account.summed = t.sums.subtract(account.summed).add(next), next
}

func (t *accountTable) getSums(now clock.Millis) accountSums {
	if now >= t.staleAt {
		t.staleAt = never
		for _, account := range t.list {
			t.updateSums(now, account)
		}
	}
	return t.sums
}

func (t *accountTable) deleteMatches(isExpired func(*tokenAccount) bool) {
	t.list = slices.DeleteFunc(t.list, func(account *tokenAccount) bool {
		if !isExpired(account) {
			return false
		}
		t.sums = t.sums.subtract(account.summed)
		delete(t.byIncarnation, account.edgeIncarnation)
		return true
	})
}
