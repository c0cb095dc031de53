package ledger

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// ErrUncountedFloors means that no round has the floors of the current settings.
var ErrUncountedFloors = errors.New("the ledger has not counted the floors yet; try again")

// FloorRise is how far new settings raise the floors of the sessions that the edges have counted.
type FloorRise struct {
	base, next *settings.Settings
	// model is that of next. repriced has only its prices.
	model, repriced *spending.CostModel
	// rate is the rise under model, and priceRate that under repriced.
	rate, priceRate money.Rate
	countedEdges    []topology.NodeID
}

// SumFloorRise compares the floors under base and next of the sessions in statuses. Its time grows with their classes, so it
// needs no Ledger, and can run beside the core.
func SumFloorRise(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus, base, next *settings.Settings) *FloorRise {
	before, after := spending.NewCostModel(base.Topology), spending.NewCostModel(next.Topology)
	rise := &FloorRise{base: base, next: next, model: after, repriced: before.ApplyPrices(after)}
	var counts []*message.FloorCount
	for edge, status := range statuses {
		if floors := status.GetEdge().GetFloors(); floors != nil && now-clock.Millis(status.CreatedAtMs) <= nodestatus.MaxAge {
			counts = append(counts, floors.Classes...)
			rise.countedEdges = append(rise.countedEdges, edge)
		}
	}
	rise.rate, rise.priceRate = before.SumFloorRise(after, counts), before.SumFloorRise(rise.repriced, counts)
	return rise
}

// CheckFloorRise reports whether the settings of rise raise the floors by more than their prices do. If so, it returns an error
// unless the caps of this window and the later ones pay for the whole rise.
func (l *Ledger) CheckFloorRise(now clock.Millis, rise *FloorRise) (isRaised bool, err error) {
	if l.state.GetSettings().Version != rise.base.Version {
		// Another change has taken the version of rise.next, so that cannot be committed.
		return false, nil
	}
	addedRate := rise.rate + l.SumUnreportedRise(rise.model, rise.countedEdges)
	priceRate := rise.priceRate + l.SumUnreportedRise(rise.repriced, rise.countedEdges)
	if addedRate <= priceRate {
		return false, nil
	}
	windows := rise.next.Topology.Windows
	for window := windows.WindowAt(now); window <= windows.WindowAt(now)+1; window++ {
		limit, _ := rise.next.GetCap(window)
		if window > windows.WindowAt(now) {
			limit = rise.next.GetSustainableCap(window)
		}
		status, isKnown := l.GetWindowStatus(window)
		if !isKnown {
			return true, ErrUncountedFloors
		}
		cost := status.LowestCap + addedRate.CostOver(windows.StartOf(window+1)-max(now, windows.StartOf(window))+rise.model.BucketDepth)
		if cost > limit {
			return true, fmt.Errorf("the floors of its present players would then commit up to $%.2f of a cap of $%.2f; raise the cap, or wait for a smaller audience%s",
				cost.Dollars(), limit.Dollars(), l.describeRiseCauses(rise, priceRate))
		}
	}
	return true, nil
}

// describeRiseCauses returns the further advice of a refusal. priceRate is the rise that the prices alone cause.
func (l *Ledger) describeRiseCauses(rise *FloorRise, priceRate money.Rate) (advice string) {
	if priceRate > 0 {
		advice = "; the amount includes the higher prices, which are always accepted in a change of their own"
	}
	var uncountedEdges []string
	for _, a := range l.state.accounts {
		if a.liability.FinalRate() > 0 && !l.isCounted(a, rise.countedEdges) {
			uncountedEdges = append(uncountedEdges, string(a.edge))
		}
	}
	if len(uncountedEdges) > 0 {
		advice += "; these edges have stopped or unreachable processes, whose floors and prepaid seats count at their highest rise: " +
			config.FormatNames(slices.Compact(uncountedEdges))
	}
	return advice
}

// isCounted reports whether a will follow the floors in the statuses of countedEdges. Prepaid seats follow new settings only
// with a grant to a process of their edge.
func (l *Ledger) isCounted(a *account, countedEdges []topology.NodeID) bool {
	if a.incarnation == 0 {
		return a.accountKey == unchargedKey || slices.ContainsFunc(l.state.accounts, func(process *account) bool {
			return process.edge == a.edge && process.incarnation != 0 && l.isCounted(process, countedEdges)
		})
	}
	return !l.state.isUnreachable(a) && !l.leadership.isClosed(a) && slices.Contains(countedEdges, a.edge)
}

// SumUnreportedRise returns the most by which next raises the floors whose sessions countedEdges do not know: the expired ones, and
// those of all other processes and prepaid seats. It is 0 unless this replica leads.
func (l *Ledger) SumUnreportedRise(next *spending.CostModel, countedEdges []topology.NodeID) (rate money.Rate) {
	if l.leadership == nil {
		return 0
	}
	rise := l.state.model.ComputeCostRise(next)
	for _, a := range l.state.accounts {
		if !l.isCounted(a, countedEdges) {
			rate += a.liability.FinalRate().Scale(max(a.findRiseFactor(rise), l.state.model.ComputeExposureFactor(next, a.edge)) - 1)
		} else {
			rate += money.Rate(l.leadership.requests[a.accountKey].GetExpiredRate()).Scale(rise.GetFactor() - 1)
		}
	}
	return rate
}
