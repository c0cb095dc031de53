package ledger

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/topology"
)

var noSpend = escrow.NewConstant(0)

// account is the replicated state of one edge. Its invariant: the edge's directives never cost more than liability
// plus inherited, whatever messages are lost.
type account struct {
	edge        topology.NodeID
	incarnation uint64
	// version identifies granted. The edge holds it or its predecessor, because each grant needs an acknowledgement.
	version        int64
	acknowledgedAt clock.Millis
	granted        escrow.Schedule
	// liability covers each allowance that the incarnation may hold, and the directives that it has issued.
	liability escrow.Schedule
	// inherited covers the directives of earlier incarnations, and the surcharge on those issued before a price rise.
	inherited escrow.Schedule
}

func (a *account) getTotal() escrow.Schedule { return a.liability.Add(a.inherited) }

// acknowledge returns a after the edge has given up all allowances but granted. from is the start of the round.
func (a account) acknowledge(terms *escrow.Terms, from clock.Millis, grant *message.Grant) account {
	a.acknowledgedAt = clock.Millis(grant.AcknowledgedAtMs)
	// The times in a message are on the edge's clock.
	switchAt := max(from, a.acknowledgedAt+escrow.Guard)
	// Seats last indefinitely, so they fit the lowest rate. A higher one in a later budget window is not paid for in this one.
	previousFloor, _ := a.liability.FindRange(switchAt+terms.Lifetime, escrow.Forever)
	if grant.Incarnation != a.incarnation {
		a.incarnation, a.granted = grant.Incarnation, escrow.NewConstant(terms.ComputePrepaidRate(a.edge))
		a.inherited = a.inherited.Add(noSpend.SwitchAt(switchAt, a.liability))
	}
	a.inherited = a.inherited.SwitchAt(switchAt+terms.Lifetime, noSpend)
	remaining := a.granted.Max(terms.DecodeCommitment(grant.Commitment, a.granted.FinalRate()))
	if a.inherited.RateAt(switchAt) > 0 {
		// The earlier incarnation's sessions may not have reported to this one yet, and keep their seats until then.
		remaining = remaining.Max(remaining.SwitchAt(switchAt+terms.Lifetime, escrow.NewConstant(previousFloor)))
	}
	a.liability = a.liability.SwitchAt(switchAt, remaining)
	return a
}

// raiseLiability makes the liability at least schedule from from on.
func (a *account) raiseLiability(from clock.Millis, schedule escrow.Schedule) {
	a.liability = a.liability.Max(noSpend.SwitchAt(from, schedule))
}

// addSurcharge covers a rise of costs by factor, until the edge acknowledges the settings that caused it.
func (a *account) addSurcharge(from clock.Millis, factor float64) {
	surcharge := a.getTotal().Combine(noSpend, func(rate, _ money.Rate) money.Rate { return rate.Scale(factor-1) + min(rate, 1) })
	a.inherited = a.inherited.Add(noSpend.SwitchAt(from, surcharge))
}

// retire ends the floor of an edge that has left the deployment, once its sessions have had time to report to others.
func (a *account) retire(terms *escrow.Terms, from clock.Millis) {
	total := a.getTotal()
	endAt := from
	if len(total) > 1 {
		endAt = max(endAt, total[len(total)-2].End)
	}
	a.liability, a.inherited = total.SwitchAt(endAt+terms.Lifetime, noSpend), noSpend
}

func (a *account) encode() *message.Account {
	return &message.Account{
		Edge: string(a.edge), Incarnation: a.incarnation, Version: a.version, AcknowledgedAtMs: int64(a.acknowledgedAt),
		Granted: a.granted.Encode(), Liability: a.liability.Encode(), Inherited: a.inherited.Encode(),
	}
}

func decodeAccount(encoded *message.Account) *account {
	return &account{
		edge: topology.NodeID(encoded.Edge), incarnation: encoded.Incarnation, version: encoded.Version,
		acknowledgedAt: clock.Millis(encoded.AcknowledgedAtMs), granted: escrow.DecodeSchedule(encoded.Granted),
		liability: escrow.DecodeSchedule(encoded.Liability), inherited: escrow.DecodeSchedule(encoded.Inherited),
	}
}
