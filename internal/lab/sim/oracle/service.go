package oracle

import (
	"math"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// floorMargin is the multiple of everyone's floor from which a cap must refuse nobody.
const floorMargin = 1.5

// expectAdmission checks that joiners are not needlessly refused for lack of money in each of the last seconds before deadline.
func (w *budgetWatcher) expectAdmission(deadline clock.Millis) {
	lowestCount := int64(math.MaxInt64)
	for at := deadline - 2*w.model.ReportInterval; at <= deadline; at += clock.Second {
		w.simulation.Cluster.Schedule(at, func() {
			lowestCount = min(lowestCount, w.countNeedlessRefusals())
			if at > deadline-clock.Second && lowestCount > 0 {
				w.result.AddViolation(Liveness, "at %d ms, the edges refuse %d joiners for lack of money, and the cap pays for all floors", at, lowestCount)
			}
		})
	}
}

// countNeedlessRefusals returns the joiners that wait for money, if the rest of the window and the next one pay for all
// floors, idle ones included. Issued grants, and the allowance of a process that may still run, are not available for them.
func (w *budgetWatcher) countNeedlessRefusals() int64 {
	c := w.simulation.Cluster
	length := w.topology.Windows.Length
	now := w.topology.Windows.Origin + c.Now()
	end := now - c.Now()%length + length
	var refusedCount int64
	needed := w.sumUnreachable()
	for _, edge := range c.ListProcesses(config.RoleEdge) {
		if request := w.edges[edge].request; request != nil {
			refusedCount += request.RefusedJoinCount
			commitment := spending.DecodeSchedule(request.Commitment)
			floorRate := money.Rate(request.DemandRates[spending.PeriodFloor]).Scale(floorMargin)
			needed = needed.Add(commitment).Add(spending.NewConstant(floorRate - commitment.FinalRate()))
		}
	}
	// Late meters make the ledger's bound of the spend, which includes the tokens, much higher than the bill.
	var receipt message.Receipt
	if proto.Unmarshal(w.receipt, &receipt) != nil {
		return 0
	}
	currentCost := money.Fractional(receipt.SpentBoundMicros) + needed.Integrate(now-w.model.BucketDepth, end)
	nextCost := needed.RateAt(end).FractionalCostOver(w.model.BucketDepth) + needed.Integrate(end, end+length)
	if max(currentCost, nextCost) > money.Fractional(w.limit) {
		return 0
	}
	return refusedCount
}
