package report

import (
	"cmp"
	"fmt"
	"strings"
)

// FormatSummary returns the main figures as lines for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-18s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("scenario", "%s, policy %s, %d viewers, seed %d", r.Scenario, r.Policy, r.Viewers, r.Seed)
	addLine("stalled time", "%.4f%% (worst minute %.2f%%, recovery %d s)", 100*r.StallRatio, 100*r.WorstMinuteStallRatio, r.RecoverySeconds)
	addLine("excess stalls", "%.0f ppm above the reference run", 1e6*r.ExcessStallRatio)
	addLine("joins", "p99 startup %.1f s, %.2f%% refused", r.StartupSecondsP99, 100*r.RefusedJoinRatio)
	addLine("bitrate", "%.0f kbit/s (QoE %.3f)", r.MeanBitrateKbps, r.QoE)
	addLine("worst bitrate", "%.0f kbit/s in the %d s from second %d", r.WorstBitrate.Kbps, bitrateIntervalSeconds, r.WorstBitrate.FromSecond)
	addLine("moves", "%.2f per viewer-hour (%.1f%% reversed)", r.MovesPerViewerHour, 100*r.ReversalRatio)
	addLine("spend", "%.1f%% of the cap (%.1f%% of bytes on premium paths)", 100*r.SpendRatio, 100*r.PremiumByteRatio)
	addLine("bill / cap", "%s", formatWindowSpends(r.Windows))
	addLine("decision latency", "p50 %d ms, p99 %d ms, max %d ms", r.DecisionLatency.P50, r.DecisionLatency.P99, r.DecisionLatency.Max)
	if r.Elections != nil {
		addLine("elections", "%d of the ledger, %d of shards", r.Elections.Ledger, r.Elections.Shards)
	}
	addLine("violations", "%s", cmp.Or(r.Violations.String(), "none"))
	for _, example := range r.ViolationExamples {
		addLine("", "%s", example)
	}
	return text.String()
}

func formatWindowSpends(spends []WindowSpend) string {
	texts := make([]string, len(spends))
	for index, spend := range spends {
		texts[index] = fmt.Sprintf("%.1f%%", 100*spend.SpendRatio)
		if spend.IsPartial {
			texts[index] += " (partial window)"
		}
	}
	return strings.Join(texts, ", ")
}
