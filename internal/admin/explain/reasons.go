package explain

import (
	"fmt"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

// reasonTexts has POP in place of the path that a reason refers to.
var reasonTexts = map[message.Reason]string{
	message.Reason_REASON_STEADY:              "the latest measurements give no viewer a reason to move",
	message.Reason_REASON_REBALANCE:           "viewers on POP gain more on another path than a move costs",
	message.Reason_REASON_POP_CAPACITY:        "POP has less capacity than its viewers demand",
	message.Reason_REASON_POP_SILENT_BROWNOUT: "POP delivers less than the capacity that it reports",
	message.Reason_REASON_POP_FAILURE:         "requests to POP fail for all ISPs",
	message.Reason_REASON_PEERING:             "POP is slow or fails for this ISP only",
	message.Reason_REASON_LAST_MILE:           "viewers of this ISP are slow on each provider that they use, so a move gains little",
	message.Reason_REASON_OVERRIDE:            "an operator's override excludes POP",
}

var limitTexts = map[message.Limit]string{
	message.Limit_LIMIT_DEVICE:             "the device class's highest bitrate",
	message.Limit_LIMIT_BUDGET:             "the spend price",
	message.Limit_LIMIT_CAPACITY:           "the PoP's capacity price",
	message.Limit_LIMIT_OVERRIDE:           "an operator's limit",
	message.Limit_LIMIT_BUDGET_UNCONFIRMED: "the previous ceiling, because the budget is unconfirmed",
}

// listReasons describes why l was issued. figures may be nil. limit sets the ceiling of the best path.
func listReasons(t *topology.Topology, l *message.Lease, figures *message.PlanFigures, limit message.Limit) []string {
	why := l.Explanation
	if l.Hold || why == nil {
		return []string{"Reason: the cohort had no fresh reports, so it keeps its paths, and no ceiling or cost rises."}
	}
	best, reason, subject := t.Pops[why.BestPop].Name, why.Reason, why.SubjectPop
	if index := slices.IndexFunc(l.Pops, func(pop uint32) bool {
		return findPopFigures(figures, pop).GetState() == message.PopState_POP_STATE_FAILING
	}); index >= 0 && reason == message.Reason_REASON_LAST_MILE {
		// The viewers who leave a failed PoP are slow on their next paths.
		reason, subject = message.Reason_REASON_POP_FAILURE, l.Pops[index]
	}
	reasons := []string{
		fmt.Sprintf("Reason: %s. The cohort had about %d viewers.",
			strings.Replace(reasonTexts[reason], "POP", t.Pops[subject].Name, 1), why.ViewerCount),
		fmt.Sprintf("Best path: %s. Its ceiling is bound by %s.", best, limitTexts[limit]),
	}
	if why.RunnerUpPop == why.BestPop {
		reasons = append(reasons, "Runner-up: none; no other path accepts viewers.")
	} else {
		reasons = append(reasons, fmt.Sprintf("Runner-up: %s, with a score %.3f lower.", t.Pops[why.RunnerUpPop].Name, float64(why.RunnerUpGap)/1000))
	}
	if figures.GetLevelKbps() > 0 {
		reasons = append(reasons, fmt.Sprintf("Spend price: the budget affords %d kbit/s on the cheapest provider.", figures.LevelKbps))
	}
	if figures == nil {
		return append(reasons, "The prices are in a pruned part of the log.")
	}
	pops := []uint32{why.BestPop, why.RunnerUpPop}
	if reason != message.Reason_REASON_STEADY && reason != message.Reason_REASON_LAST_MILE && !slices.Contains(pops, subject) {
		pops = append(pops, subject)
	}
	var prices, futures []string
	for _, pop := range slices.Compact(pops) {
		known := findPopFigures(figures, pop)
		prices = append(prices, describeCapacityPrice(t.Pops[pop].Name, known))
		futures = append(futures, describeFutures(t.Pops[pop].Name, known)...)
	}
	reasons = append(reasons, "Capacity prices and the spend price give: "+strings.Join(prices, "; ")+".")
	return append(reasons, futures...)
}

// findPopFigures returns nil if figures, which may be nil, omit pop.
func findPopFigures(figures *message.PlanFigures, pop uint32) *message.PopFigures {
	if index := slices.IndexFunc(figures.GetPops(), func(f *message.PopFigures) bool { return f.Pop == pop }); index >= 0 {
		return figures.Pops[index]
	}
	return nil
}

func describeCapacityPrice(name string, known *message.PopFigures) string {
	price := "any bitrate on " + name
	if known.GetTargetKbps() > 0 {
		price = fmt.Sprintf("%d kbit/s on %s", known.TargetKbps, name)
	}
	if state := known.GetState(); state != message.PopState_POP_STATE_HEALTHY {
		price += " (" + strings.ToLower(strings.TrimPrefix(state.String(), "POP_STATE_")) + ")"
	}
	return price
}

// describeFutures returns the futures that the plan for the PoP with the given name guarded against. known may be nil.
func describeFutures(name string, known *message.PopFigures) (futures []string) {
	if known.GetWorstSizePercent() > 0 {
		futures = append(futures, fmt.Sprintf(
			"Guarding %s against: segments of up to %d%% of their nominal size and %d%% of its estimated capacity, with %d viewers.",
			name, known.WorstSizePercent, known.WorstCapacityPercent, known.ViewerCount))
	}
	if known.GetLossCost() > 0 {
		futures = append(futures, fmt.Sprintf(
			"Guarding against the loss of %s or its provider: the other PoPs would admit its module players late, which costs each %.3f QoE.",
			name, float64(known.LossCost)/lease.CostScale))
	}
	return futures
}
