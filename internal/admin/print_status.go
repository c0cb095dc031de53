package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
)

// maxRowCount limits each table of PoPs, nodes or shards, so that a wide outage leaves the findings on the screen.
const maxRowCount = 10

// StatusPrinter prints a status.Cluster for people.
type StatusPrinter struct {
	// IsComplete also lists the PoPs, nodes and shards that need no attention, and lifts maxRowCount.
	IsComplete bool
}

// Print prints the summary, and then a table for each part that has something to show.
func (p StatusPrinter) Print(output io.Writer, cluster *status.Cluster) {
	printSummary(output, cluster)
	p.printFindings(output, cluster.Findings)
	if len(cluster.Overrides) > 0 && !cluster.MayBeSuperseded {
		PrintOverrides(output, cluster.Overrides)
	}
	printContracts(output, cluster.Contracts)
	p.printComparisons(output, cluster)
	p.printPops(output, cluster.Pops)
	if len(cluster.Channels) > 1 {
		hasNoViewer := func(channel status.Group) bool { return channel.ViewerCount == 0 }
		printSelection(p, output, "CHANNEL\tVIEWERS\tSTALLED\tKBIT/S", cluster.Channels, hasNoViewer, formatGroup)
	}
	printSelection(p, output, "WORST COHORT\tVIEWERS\tSTALLED\tKBIT/S", cluster.WorstCohorts, isPlaying, formatGroup)
	printTable(output, "MOVING FROM\tTO\tVIEWERS/S", cluster.Moves, func(m status.Move) string {
		return fmt.Sprintf("%s\t%s\t%.0f", m.From, m.To, m.PerSecond)
	})
	p.printNodes(output, cluster.Nodes)
	p.printShards(output, cluster.Shards)
}

// printFindings prints all open findings, and the newest resolved ones.
func (p StatusPrinter) printFindings(output io.Writer, findings []status.Finding) {
	openCount := sliceutil.CountMatches(findings, func(f status.Finding) bool { return f.ResolvedAt.IsZero() })
	if openCount == 0 {
		fmt.Fprintln(output, "\nNothing needs attention.")
	}
	printedCount := len(findings)
	if !p.IsComplete {
		printedCount = min(printedCount, openCount+maxRowCount)
	}
	printTable(output, "SINCE\tSEVERITY\tKIND\tFINDING", findings[:printedCount], func(f status.Finding) string {
		if !f.ResolvedAt.IsZero() {
			f.Severity = "resolved"
			f.Text = fmt.Sprintf("%s (until %s)", f.Text, f.ResolvedAt.Format(time.TimeOnly))
		} else if !f.UnconfirmedSince.IsZero() {
			f.Text += fmt.Sprintf(" (no data since %s)", f.UnconfirmedSince.Format(time.TimeOnly))
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", f.Since.Format(time.TimeOnly), f.Severity, f.Kind, f.Text)
	})
	if printedCount < len(findings) {
		fmt.Fprintf(output, "and %d more resolved ones; --all lists them, and steer incidents groups them\n", len(findings)-printedCount)
	}
}

func isHealthyPop(pop status.Pop) bool {
	return pop.Health == status.PopHealthy && !pop.IsDrained && !pop.IsFailing
}

func isReadyNode(node status.Node) bool { return !node.IsSilent && node.UnreadyReason == "" }

func isPlaying(group status.Group) bool { return group.StalledCount == 0 }

func isLedShard(shard status.Shard) bool { return shard.Leader != "" && shard.HaltReason == "" }

func printSummary(output io.Writer, cluster *status.Cluster) {
	mode := formatMode(cluster.Mode, cluster.CanaryShare)
	if cluster.Freeze.IsFrozen {
		mode += ", FROZEN"
	}
	settings := fmt.Sprintf("version %d; mode %s", cluster.SettingsVersion, mode)
	if cluster.MayBeSuperseded {
		settings = fmt.Sprintf("unknown (last %s)", settings)
	}
	fmt.Fprintf(output, "Status    %s from %s; settings %s\n", formatTime(cluster.Time), cluster.Source, settings)
	printAudience(output, cluster)
	for _, late := range cluster.LateAudiences {
		fmt.Fprintf(output, "Late logs %s\n", formatLateAudience(cluster.Time, late))
	}
	printSpend(output, cluster)
	leader := cmp.Or(cluster.Budget.Leader, "unknown")
	if cluster.IsLedgerLeaderless() {
		leader = "none"
	}
	fmt.Fprintf(output, "Cluster   %d/%d PoPs healthy%s, %d/%d nodes ready, %d/%d shards led%s; ledger leader: %s\n",
		sliceutil.CountMatches(cluster.Pops, isHealthyPop), len(cluster.Pops),
		formatUnknownCount(cluster.Pops, func(pop status.Pop) bool { return pop.Health == status.PopUnknown }),
		sliceutil.CountMatches(cluster.Nodes, isReadyNode), len(cluster.Nodes), sliceutil.CountMatches(cluster.Shards, isLedShard), len(cluster.Shards),
		formatUnknownCount(cluster.Shards, func(shard status.Shard) bool { return !shard.Coverage.IsCurrent() }), leader)
}

func formatUnknownCount[T any](items []T, isUnknown func(T) bool) string {
	if count := sliceutil.CountMatches(items, isUnknown); count > 0 {
		return fmt.Sprintf(" (%d unknown)", count)
	}
	return ""
}

// formatAge describes how long there has been no data for coverage.
func formatAge(now time.Time, coverage status.Coverage) string {
	if coverage.AsOf.IsZero() {
		return "no data yet"
	}
	return fmt.Sprintf("no data for %v", now.Sub(coverage.AsOf).Round(time.Second))
}

func printAudience(output io.Writer, cluster *status.Cluster) {
	audience := cluster.Audience
	if !audience.Coverage.IsCurrent() {
		fmt.Fprintf(output, "Audience  unknown (%s)\n", formatAge(cluster.Time, audience.Coverage))
		return
	}
	fmt.Fprintf(output, "Audience  %d viewers, %.2f%% stalled, %s kbit/s, %.1f%% on premium paths, %.0f moves/s, %d waiting\n",
		audience.ViewerCount, 100*audience.StallRatio, formatFigure("%.0f", audience.MeanBitrateKbps), 100*audience.PremiumShare, cluster.MovesPerSecond, cluster.WaitingCount)
	if audience.MissingCount > 0 {
		fmt.Fprintf(output, "          (%d more have left or reach no edge)\n", audience.MissingCount)
	}
	if playingCount := audience.ViewerCount - audience.StalledCount; audience.BitrateViewerCount < playingCount {
		fmt.Fprintf(output, "          (%d of the %d playing viewers report a bitrate)\n", audience.BitrateViewerCount, playingCount)
	}
	if audience.Coverage.State == status.CoveragePartial {
		fmt.Fprintf(output, "          (incomplete: %d of %d edges report)\n", audience.Coverage.ReportingCount, audience.Coverage.SourceCount)
	}
}

func formatLateAudience(now time.Time, late status.LateAudience) string {
	rate, stalls, incomplete := "bitrate unknown", "stalls unknown", ""
	if late.DeliveredKbps > 0 {
		rate = fmt.Sprintf("%.0f kbit/s", late.DeliveredKbps)
	}
	if late.StallShare != nil {
		stalls = fmt.Sprintf("%.1f%% with a stall", 100**late.StallShare)
	}
	if late.IsPartial {
		incomplete = ", incomplete"
	}
	return fmt.Sprintf("%d more viewers on %s %v ago, %s, %.1f%% with an error, %s (%d sessions over %.0f s%s)", late.ViewerCount, late.Provider,
		now.Sub(late.AsOf).Round(time.Second), rate, 100*late.ErrorShare, stalls, late.SampleCount, late.SpanSeconds, incomplete)
}

func printSpend(output io.Writer, cluster *status.Cluster) {
	budget := cluster.Budget
	spent := status.FormatDollars(budget.SpentDollars)
	forecast := "unknown"
	switch budget.Coverage.State {
	case status.CoverageUnknown:
		spent = fmt.Sprintf("unknown (%s)", formatAge(cluster.Time, budget.Coverage))
	case status.CoverageStale:
		spent = fmt.Sprintf("unknown (last %s; %s)", spent, formatAge(cluster.Time, budget.Coverage))
	default:
		forecast = status.FormatDollars(budget.ForecastDollars)
	}
	if cluster.MayBeSuperseded {
		fmt.Fprintf(output, "Spend     %s, and so is the cap\n", spent)
		return
	}
	fmt.Fprintf(output, "Spend     %s of a cap of %s (target %s); forecast %s at %s; next window's cap %s\n",
		spent, status.FormatDollars(budget.CapDollars), status.FormatDollars(budget.TargetDollars),
		forecast, budget.WindowEnd.Format(time.TimeOnly), status.FormatDollars(budget.NextCapDollars))
	if budget.Coverage.IsCurrent() && (budget.EstimatedDollars > budget.SpentDollars/10 || budget.ForecastDollars < budget.SpentDollars) {
		fmt.Fprintf(output, "          (%s of that is unconfirmed: the most that can have been spent while PoP meters or edges were silent, "+
			"as at start-up)\n", status.FormatDollars(budget.EstimatedDollars))
	}
	if budget.Coverage.IsCurrent() && budget.EnforcedViewerCount+budget.ManifestViewerCount > 0 {
		fmt.Fprintf(output, "Limits    %d viewers by a module or a gate, %d by shared playlists or only by their manifests\n", budget.EnforcedViewerCount, budget.ManifestViewerCount)
	}
}

// printComparisons prints the current comparison and the last earlier one, or all if p.IsComplete.
func (p StatusPrinter) printComparisons(output io.Writer, cluster *status.Cluster) {
	if cluster.Comparison != nil {
		printComparison(output, "SINCE "+cluster.Comparison.Since.Format(time.TimeOnly), cluster.Comparison)
	}
	for index, earlier := range cluster.EarlierComparisons {
		if index == 0 || p.IsComplete {
			title := fmt.Sprintf("%s UNTIL %s", strings.ToUpper(formatMode(earlier.Mode, earlier.CanaryShare)), formatTime(earlier.Until))
			printComparison(output, title, &earlier)
		}
	}
}

func formatMode(mode config.Mode, canaryShare float64) string {
	if canaryShare > 0 {
		return fmt.Sprintf("%s %v", mode, canaryShare)
	}
	return string(mode)
}

func printComparison(output io.Writer, title string, comparison *status.Comparison) {
	outcomes := map[string]status.Outcome{"steered": comparison.Steered, "unsteered": comparison.Unsteered}
	header := title + "\tVIEWERS\tVIEWER-HOURS\tSTALLED\tWITH BITRATE\tKBIT/S\t$/VIEWER-HOUR"
	printTable(output, header, []string{"steered", "unsteered"}, func(name string) string {
		o := outcomes[name]
		if o.ViewerHours == 0 {
			return name + "\t0\t0\t-\t-\t-\t-"
		}
		return fmt.Sprintf("%s\t%.0f\t%.1f\t%.3f%%\t%s\t%s\t%s", name, o.MeanViewerCount, o.ViewerHours,
			100*o.StallRatio, formatFigure("%.0f%%", 100*o.BitrateViewerHours/o.ViewerHours),
			formatFigure("%.0f", o.MeanBitrateKbps), formatFigure("%.5f", o.DollarsPerViewerHour))
	})
	header = strings.ToUpper(strings.Join(status.FigureHeadings, "\t"))
	printTable(output, header, comparison.Figures, func(f status.Figure) string { return strings.Join(f.FormatCells(), "\t") })
	if comparison.EdgeCoverage > 0 && comparison.EdgeCoverage < 0.995 {
		fmt.Fprintf(output, "On average, %.0f%% of the edges reported.\n", 100*comparison.EdgeCoverage)
	}
}

func formatGroup(group status.Group) string {
	if !group.Coverage.IsCurrent() {
		return group.Name + "\t-\t-\t-"
	}
	if group.Coverage.State == status.CoveragePartial {
		group.Name += " (incomplete)"
	}
	return fmt.Sprintf("%s\t%d\t%.1f%%\t%s", group.Name, group.ViewerCount, 100*group.StallRatio, formatFigure("%.0f", group.MeanBitrateKbps))
}

// formatFigure formats a figure whose value is 0 if it is unknown.
func formatFigure(format string, value float64) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprintf(format, value)
}

// printSelection prints a table of all items if p.IsComplete, and otherwise of the first maxRowCount that are not normal.
func printSelection[T any](p StatusPrinter, output io.Writer, header string, items []T, isNormal func(T) bool, formatRow func(T) string) {
	if p.IsComplete {
		printTable(output, header, items, formatRow)
		return
	}
	items = slices.DeleteFunc(slices.Clone(items), isNormal)
	printTable(output, header, items[:min(len(items), maxRowCount)], formatRow)
	if len(items) > maxRowCount {
		fmt.Fprintf(output, "and %d more; --all lists them\n", len(items)-maxRowCount)
	}
}

func (p StatusPrinter) printPops(output io.Writer, pops []status.Pop) {
	const header = "POP\tVIEWERS\tSTALLED\tKBIT/S\tHEALTH\tLOAD MBIT/S\tCAPACITY\tESTIMATED\tHEADROOM"
	pops = slices.Clone(pops)
	if !p.IsComplete {
		slices.SortStableFunc(pops, func(a, b status.Pop) int {
			return cmp.Or(cmp.Compare(b.StalledCount, a.StalledCount), cmp.Compare(b.ViewerCount, a.ViewerCount))
		})
	}
	printSelection(p, output, header, pops, isHealthyPop, func(pop status.Pop) string {
		load := "-"
		if pop.LoadKbps != nil {
			load = fmt.Sprint(*pop.LoadKbps / 1000)
		}
		reported := fmt.Sprintf("%s\t%d\t%d\t%d", load, pop.CapacityKbps/1000, pop.EstimatedCapacityKbps/1000, pop.Headroom)
		if !pop.HasCurrentReport() {
			reported = "-\t-\t-\t-"
		}
		if pop.IsDrained {
			pop.Health += ", drained"
		}
		return fmt.Sprintf("%s\t%s\t%s", formatGroup(pop.Group), pop.Health, reported)
	})
}

func (p StatusPrinter) printNodes(output io.Writer, nodes []status.Node) {
	printSelection(p, output, "NODE\tROLE\tSITE\tSTATE\tSETTINGS\tGROUPS LED\tVIEWERS", nodes, isReadyNode, func(node status.Node) string {
		state := "ready"
		if node.IsSilent {
			return fmt.Sprintf("%s\t%s\t%s\tsilent\t-\t-\t-", node.Name, node.Role, cmp.Or(node.Site, "-"))
		}
		if node.UnreadyReason != "" {
			state = "not ready"
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%d\t%d", node.Name, node.Role, cmp.Or(node.Site, "-"), state,
			node.SettingsVersion, node.LedGroupCount, node.ViewerCount)
	})
}

func (p StatusPrinter) printShards(output io.Writer, shards []status.Shard) {
	printSelection(p, output, "SHARD\tREGION\tLEADER\tEPOCH\tBATCH\tCURRENT REPLICAS", shards, isLedShard, func(s status.Shard) string {
		if !s.Coverage.IsCurrent() {
			return fmt.Sprintf("%d\t%s\tunknown\t-\t-\t-", s.ID, s.Region)
		}
		return fmt.Sprintf("%d\t%s\t%s\t%d\t%d\t%d/%d %s", s.ID, s.Region, cmp.Or(s.Leader, "none"), s.Epoch, s.BatchNumber,
			len(s.CurrentReplicas), len(s.Replicas), strings.Join(s.CurrentReplicas, " "))
	})
}
