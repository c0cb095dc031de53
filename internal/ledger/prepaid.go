package ledger

import (
	"fmt"
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// The account of an edge's incarnation 0 reserves its prepaid allowance. That account's version is the allowance's, or 0
// if none is issued. No incarnation's allowance can count toward it, since that process may still run when the next starts.
//
//	none --money is free--> issued --a running process has used it, and acknowledges an allowance--> none
//	                          '------a new process does not find it: a dead account gets the money--> none

// prepaidRequest is a prepaid reservation that a round may raise to targetRate.
type prepaidRequest struct {
	change     *message.PrepaidChange
	targetRate money.Rate
	// grant gets the result of allocate. It is nil if the reservation is high enough.
	grant *message.Grant
}

// collectPrepaid returns the changes that the requests of grants prove. issuePrepaid completes them.
func (l *leadership) collectPrepaid(state *State, grants []*message.Grant) (changes []*message.PrepaidChange) {
	for _, a := range state.accounts {
		if a.incarnation != 0 || a.accountKey == unchargedKey {
			continue
		}
		reservedRate, targetRate := a.liability.FinalRate(), state.model.ComputePrepaidRate(a.edge)
		change := &message.PrepaidChange{Edge: string(a.edge), Rate: int64(reservedRate), Version: a.version}
		index := slices.IndexFunc(grants, func(grant *message.Grant) bool { return grant.Edge == string(a.edge) })
		switch {
		case index >= 0:
			l.applyPrepaidEvidence(state, change, grants, targetRate)
		case a.version == 0:
			change.Rate = int64(min(reservedRate, targetRate))
		case state.model.Topology.FindNode(a.edge) == nil:
			*change = message.PrepaidChange{Edge: change.Edge, IsAbandoned: true}
		}
		targetRate = state.accounts.limitPrepaidTarget(change, targetRate)
		needsGrant := index >= 0 && targetRate > 0 && (change.Version == 0 || money.Rate(change.Rate) < targetRate)
		if needsGrant {
			l.settlement.prepaidRequests = append(l.settlement.prepaidRequests, prepaidRequest{change: change, targetRate: targetRate})
		}
		if needsGrant || change.IsAbandoned || change.Rate != int64(reservedRate) || change.Version != a.version {
			changes = append(changes, change)
		}
	}
	return changes
}

// limitPrepaidTarget lowers seatRate, the cost of the configured seats of change's edge, so that those and its abandoned
// ones cost at most twice as much. Otherwise each start on an empty disk would take more of the cap from the joiners.
func (list accounts) limitPrepaidTarget(change *message.PrepaidChange, seatRate money.Rate) money.Rate {
	freeRate := 2 * seatRate
	for _, a := range list {
		// An abandoned account has never had a grant. Nor has that of a restore, which counts as one set of seats.
		if string(a.edge) == change.Edge && (a.incarnation != 0 && a.version == 0 || a.incarnation == 0 && change.IsAbandoned) {
			freeRate -= min(seatRate, a.liability.FinalRate())
		}
	}
	return min(seatRate, max(0, freeRate))
}

// applyPrepaidEvidence lowers change by what the processes of its edge among grants have on their disks.
func (l *leadership) applyPrepaidEvidence(state *State, change *message.PrepaidChange, grants []*message.Grant, targetRate money.Rate) {
	var storedRate int64
	hasAcknowledged := true
	for _, grant := range grants {
		if grant.Edge != change.Edge {
			continue
		}
		key := accountKey{topology.NodeID(grant.Edge), grant.Incarnation}
		request := l.requests[key]
		isNew := request.Version == 0 && state.accounts.find(key) == nil
		change.IsAbandoned = change.IsAbandoned || isNew && request.LackedPrepaid && change.Version != 0
		hasAcknowledged = hasAcknowledged && request.Version >= max(1, change.Version)
		storedRate = max(storedRate, request.StoredPrepaidRate)
	}
	switch {
	case change.IsAbandoned || hasAcknowledged && storedRate == 0:
		change.Rate, change.Version = 0, 0
	case hasAcknowledged:
		change.Rate = min(change.Rate, max(storedRate, int64(targetRate)))
	}
}

// requestPrepaid reports whether a is a prepaid reservation that lacks money, and then lets it compete with the joiners.
func (s *settlement) requestPrepaid(a *account, liability spending.Schedule) (isRequested bool) {
	index := slices.IndexFunc(s.prepaidRequests, func(r prepaidRequest) bool { return a.accountKey == accountKey{edge: topology.NodeID(r.change.Edge)} })
	if index < 0 || liability.FinalRate() >= s.prepaidRequests[index].targetRate {
		return false
	}
	r := &s.prepaidRequests[index]
	r.grant = &message.Grant{}
	request := &message.AllowanceRequest{
		DemandRates: slices.Repeat([]int64{int64(r.targetRate)}, spending.PeriodCount), Commitment: spending.NewConstant(r.targetRate).Encode(),
	}
	s.grantRequests = append(s.grantRequests, grantRequest{
		request: request, grant: r.grant, maxRate: math.MaxInt64, liability: liability, minLiability: liability, held: liability,
	})
	return true
}

// issuePrepaid follows allocate. It completes the round's changes, and applies them to next.
func (s *settlement) issuePrepaid(model *spending.CostModel, next *accounts, now clock.Millis) {
	for _, r := range s.prepaidRequests {
		grantedRate, _ := spending.DecodeSchedule(r.grant.GetSchedule()).FindRange(now-spending.Guard, spending.Forever)
		r.change.Rate = max(r.change.Rate, int64(min(grantedRate, r.targetRate)))
		if r.change.Version == 0 && r.change.Rate > 0 {
			r.change.Version = int64(now)
		}
		next.applyPrepaid(model, now, &message.PrepaidChange{Edge: r.change.Edge, Rate: r.change.Rate, Version: r.change.Version})
	}
}

func (list *accounts) applyPrepaid(model *spending.CostModel, now clock.Millis, change *message.PrepaidChange) {
	from := now - spending.Guard
	edge := topology.NodeID(change.Edge)
	a := list.open(accountKey{edge: edge}, 0)
	if change.IsAbandoned {
		abandoned := list.open(accountKey{edge, uint64(now)}, 0)
		abandoned.lasting = spending.NewConstant(a.liability.FinalRate())
		abandoned.liability = noSpend.SwitchAt(from, abandoned.lasting)
		abandoned.validUntil = now + model.PeriodLengths[spending.PeriodReduced]
	}
	a.version = change.Version
	a.lasting = spending.NewConstant(money.Rate(change.Rate))
	a.liability = a.liability.SwitchAt(from, a.lasting)
}

// buildPrepaidAllowance returns Allowance.Prepaid for edge.
func (s *State) buildPrepaidAllowance(edge topology.NodeID) *message.PrepaidAllowance {
	a := s.accounts.find(accountKey{edge: edge})
	if a == nil || a.version == 0 {
		return nil
	}
	return &message.PrepaidAllowance{Version: a.version, Rate: int64(min(a.liability.FinalRate(), s.model.ComputePrepaidRate(edge)))}
}

// CheckPrepaidSeats is the config.Check that the cap pays for the prepaid reservations. Edges use them without asking, so no
// ledger could keep a lower cap.
func CheckPrepaidSeats(deployment *config.Deployment) error {
	initial := settings.NewInitial(deployment)
	model := spending.NewCostModel(initial.Topology)
	var rate money.Rate
	for _, edge := range initial.Topology.ListNodes(config.RoleEdge) {
		rate += model.ComputePrepaidRate(edge)
	}
	budget := newWindowBudget(model, initial, 0)
	capDollars := deployment.Budget.CapDollars
	for _, next := range deployment.Budget.GetSchedule() {
		capDollars = min(capDollars, next.CapDollars)
	}
	if cost := budget.sumCosts(spending.NewConstant(rate)).RoundUp(); cost > money.FromDollars(capDollars) {
		return yamlfile.FieldErrors{{Path: "budget.cap_dollars", Message: fmt.Sprintf(
			"a cap of $%v is below the $%v that the edges' prepaid_seats can cost per window, at %d kbit/s each",
			capDollars, cost.Dollars(), initial.Topology.Channels[0].Renditions[0].BucketBilledKbps)}}
	}
	return nil
}
