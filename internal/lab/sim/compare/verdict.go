package compare

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

// tiedQoEMargin is the difference in QoE that the table's three decimals do not show.
const tiedQoEMargin = 0.0005

// verdict says which candidate has the highest QoE, and by how much.
type verdict struct {
	Headline string
	// Margins compare the best candidate with each other one.
	Margins []string
}

// buildVerdict returns nil if there is only one candidate.
func (c *Comparison) buildVerdict() *verdict {
	if len(c.Candidates) < 2 {
		return nil
	}
	ranked := slices.SortedStableFunc(slices.Values(c.Candidates), func(a, b *Candidate) int {
		return cmp.Compare(qoeMetric.computeMean(b.Reports), qoeMetric.computeMean(a.Reports))
	})
	overspending := slices.DeleteFunc(slices.Clone(ranked), func(candidate *Candidate) bool { return !candidate.isOverspending() })
	if len(overspending) < len(ranked) {
		ranked = slices.DeleteFunc(ranked, (*Candidate).isOverspending)
	}
	best := ranked[0]
	result := &verdict{Headline: best.Label + " has the highest quality of experience (QoE)."}
	if len(ranked) > 1 && computeQoEMargin(best, ranked[1]) < tiedQoEMargin {
		result.Headline = fmt.Sprintf("%s and %s tie for the highest quality of experience (QoE).", best.Label, ranked[1].Label)
	}
	if violationMetric.computeMean(best.Reports) > 0 {
		result.Headline += fmt.Sprintf(" But %s broke a promise.", best.Label)
	}
	for _, other := range ranked[1:] {
		result.Margins = append(result.Margins, describeMargin(best, other))
	}
	for _, other := range overspending {
		result.Margins = append(result.Margins, fmt.Sprintf("%s does not compete within the cap: it spends at a rate of %.0f%% of it.",
			other.Label, projectedSpendMetric.computeMean(other.Reports)))
	}
	return result
}

// isOverspending reports whether the candidate's QoE rests on spend above the cap. Only the static policy can keep such a rate.
func (c *Candidate) isOverspending() bool {
	return c.Reports[0].Policy == scenario.PolicyStatic && projectedSpendMetric.computeMean(c.Reports) > 100
}

func computeQoEMargin(best, other *Candidate) float64 {
	return qoeMetric.computeMean(best.Reports) - qoeMetric.computeMean(other.Reports)
}

func describeMargin(best, other *Candidate) string {
	formatPair := func(m metric) string {
		return fmt.Sprintf(m.format+" against "+m.format, m.computeMean(best.Reports), m.computeMean(other.Reports))
	}
	winCount := 0
	for index, r := range best.Reports {
		if r.QoE > other.Reports[index].QoE {
			winCount++
		}
	}
	return fmt.Sprintf("Compared with %s: QoE %.3f higher (ahead in %d of %d seeds), stalled time %s, bitrate %s kbit/s, spend %s of the cap.",
		other.Label, computeQoEMargin(best, other), winCount, len(best.Reports), formatPair(stallMetric), formatPair(bitrateMetric), formatPair(spendMetric))
}
