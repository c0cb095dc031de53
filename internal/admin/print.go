package admin

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"kiwara.example/steer/internal/admin/explain"
	"kiwara.example/steer/internal/admin/export"
	"kiwara.example/steer/internal/admin/status"
)

// printTable prints an empty line, the tab-separated header and a row for each item. It prints nothing for no items.
func printTable[T any](output io.Writer, header string, items []T, formatRow func(T) string) {
	if len(items) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s\n", header)
	for _, item := range items {
		fmt.Fprintln(table, formatRow(item))
	}
	table.Flush()
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// PrintOverrides prints a table of overrides.
func PrintOverrides(output io.Writer, overrides []status.Override) {
	if len(overrides) == 0 {
		fmt.Fprintln(output, "No override is active.")
	}
	printTable(output, "ID\tOVERRIDE\tEXPIRES\tAUTHOR\tREASON", overrides, func(o status.Override) string {
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s", o.ID, o.Description, formatTime(o.ExpiresAt), o.Author, o.Reason)
	})
}

// PrintHistory prints each version with its changes.
func PrintHistory(output io.Writer, history []Version) {
	for _, version := range history {
		fmt.Fprintf(output, "version %d  %s  %s: %s\n", version.Version, formatTime(version.ChangedAt), version.Author, version.Reason)
		if version.Credential != "" {
			fmt.Fprintf(output, "  (credential %s, from %s)\n", version.Credential, version.SourceAddress)
		}
		for _, change := range version.Changes {
			fmt.Fprintln(output, " ", change)
		}
	}
}

// PrintPreview prints the reply to a dry run that precedes a confirmation.
func PrintPreview(output io.Writer, result *ChangeResult) {
	fmt.Fprintf(output, "Differences from settings version %d:\n", result.Version)
	printEffects(output, result)
}

// PrintChange prints the reply to a change.
func PrintChange(output io.Writer, result *ChangeResult) {
	switch {
	case result.IsCommitted:
		fmt.Fprintf(output, "Committed settings version %d:\n", result.Version)
	case len(result.Changes) == 0:
		fmt.Fprintf(output, "Nothing differs from settings version %d.\n", result.Version)
	default:
		fmt.Fprintln(output, "Dry run; nothing was changed:")
	}
	printEffects(output, result)
}

func printEffects(output io.Writer, result *ChangeResult) {
	for _, change := range result.Changes {
		fmt.Fprintln(output, " ", change)
	}
	for _, note := range result.Notes {
		fmt.Fprintf(output, "Note: %s.\n", note)
	}
	// Impact does not count the step-down under a pending cap, so it would contradict the warning below.
	if impact := result.Impact; impact != nil && result.PendingCap == nil {
		fmt.Fprintf(output, "It forces %d viewers to move, and %d to a lower bitrate.\n", impact.MovedCount, impact.LimitedCount)
		if impact.UnforcedCount > 0 {
			fmt.Fprintf(output, "It cannot force %d more: a passive player takes no move, and a limit needs the module, a gate or shared playlists.\n",
				impact.UnforcedCount)
		}
		if impact.LowDollarsPerHour != 0 || impact.HighDollarsPerHour != 0 {
			fmt.Fprintf(output, "Spend changes by %+.2f to %+.2f dollars an hour at the current bitrates (cheapest to most expensive allowed PoPs). "+
				"The cap still holds.\n", impact.LowDollarsPerHour, impact.HighDollarsPerHour)
		}
		if impact.UnknownBitrateCount > 0 {
			fmt.Fprintf(output, "Not counted: the bitrate and spend of %d viewers, which report no bitrate.\n", impact.UnknownBitrateCount)
		}
		if len(impact.SilentEdges) > 0 {
			fmt.Fprintf(output, "Not counted: the viewers of %s, which did not answer.\n", strings.Join(impact.SilentEdges, ", "))
		}
	}
	if pending := result.PendingCap; pending != nil {
		fmt.Fprintf(output, "The cap is PENDING until the window ends at %s, or until enough credit has expired unused: %s is spent, and the credit "+
			"that the edges hold and the lowest rung for every viewer (its manifest, if it can play without a gate) bring that to %s, the lowest possible cap now.\n"+
			"Meanwhile joiners wait, and all viewers step down, if necessary to the lowest rung. "+
			"To avoid that, set a higher cap, and use --next-window for this one.\n",
			formatTime(pending.WindowEnd), status.FormatDollars(pending.SpentDollars), status.FormatDollars(pending.LowestCapDollars))
	}
}

// PrintFreeze prints which nodes have stored a freeze order.
func PrintFreeze(output io.Writer, result FreezeResult) {
	storedCount := 0
	for _, node := range result.Nodes {
		if node.Error == "" {
			storedCount++
		} else {
			fmt.Fprintf(output, "%s did not confirm: %s\n", node.Name, node.Error)
		}
	}
	fmt.Fprintf(output, "%d of %d edges and ledgers have stored the order.\n", storedCount, len(result.Nodes))
}

// PrintResume prints what has resumed.
func PrintResume(output io.Writer, result ResumeResult) {
	fmt.Fprintf(output, "Resumed %d shards.\n", len(result.Shards))
	if result.IsLedgerResumed {
		fmt.Fprintln(output, "Resumed the ledger.")
	}
}

// PrintExplanation prints each decision with its paths and reasons.
func PrintExplanation(output io.Writer, explanation *explain.Explanation) {
	fmt.Fprintf(output, "%s, shard %d. The first decision below was last renewed at %s.\n",
		explanation.Cohort, explanation.Shard, formatTime(explanation.RenewedAt))
	if len(explanation.SharedCeilings) > 0 {
		fmt.Fprintln(output, "On these paths, shared playlists set the rung of players without the module.")
		printTable(output, "  PATH\tCHANNEL\tEPOCH, SEQUENCE\tSINCE\tKBIT/S OF EACH GROUP", explanation.SharedCeilings, func(c explain.SharedCeiling) string {
			rows := []string{fmt.Sprintf("  %s\t%s\t%s", c.Pop, c.Channel, formatGroupDecision(c.GroupDecision))}
			for _, earlier := range c.Earlier {
				rows = append(rows, "\t\t"+formatGroupDecision(earlier))
			}
			return strings.Join(rows, "\n")
		})
	}
	fmt.Fprintln(output, "Beyond the rates under LEAVING, an edge moves a single viewer whose download is late or fails.")
	for index, decision := range explanation.Decisions {
		fmt.Fprintf(output, "\nEpoch %d, sequence %d, digest %s\n", decision.Epoch, decision.Sequence, decision.Digest)
		switch {
		case decision.Sequence == 0:
		case decision.IssuedAt.IsZero():
			fmt.Fprintln(output, "Issued before the oldest retained record.")
		case decision.IsHold:
			fmt.Fprintf(output, "Issued at %s as a hold, without fresh telemetry.\n", formatTime(decision.IssuedAt))
		default:
			fmt.Fprintf(output, "Issued at %s, from telemetry up to %.1f s old, with the budget %s.\n", formatTime(decision.IssuedAt),
				float64(decision.TelemetryAgeMs)/1000, formatConfirmation(decision.IsBudgetConfirmed))
		}
		for _, reason := range decision.Reasons {
			fmt.Fprintln(output, " ", reason)
		}
		used := slices.DeleteFunc(slices.Clone(decision.Paths), func(path explain.Path) bool { return path.Share == 0 && path.DepartureRate == 0 })
		printTable(output, "  PATH\tSHARE OF ARRIVALS\tLEAVING\tCEILING", used, func(path explain.Path) string {
			row := fmt.Sprintf("  %s\t%.1f%%\t%.1f%%/s\t%d kbit/s", path.Pop, 100*path.Share, 100*path.DepartureRate, path.EffectiveCeilingKbps)
			switch rungsKbps := explanation.ListSharedRungs(path.Pop); {
			case len(rungsKbps) == 0:
				return row
			case index > 0:
				return row + " with the module"
			default:
				return fmt.Sprintf("%s with the module, otherwise up to %d kbit/s", row, slices.Max(rungsKbps))
			}
		})
		if count := len(decision.Paths) - len(used); count > 0 {
			fmt.Fprintf(output, "  Paths that are only fallbacks: %d; --json lists them\n", count)
		}
	}
}

func formatGroupDecision(decision explain.GroupDecision) string {
	since := "no decision yet"
	if decision.Sequence != 0 {
		since = formatTime(decision.EffectiveAt)
	}
	row := fmt.Sprintf("%d, %d\t%s\t%s", decision.Epoch, decision.Sequence, since, strings.Trim(fmt.Sprint(decision.RungsKbps), "[]"))
	if decision.IsLimited {
		row += ", under an operator's limit"
	}
	return row
}

func formatConfirmation(isConfirmed bool) string {
	if isConfirmed {
		return "confirmed"
	}
	return "unconfirmed"
}

// PrintSpendCSV prints rows as CSV with a header.
func PrintSpendCSV(output io.Writer, rows []SpendRow) {
	table := csv.NewWriter(output)
	defer table.Flush()
	_ = table.Write([]string{"window_start", "window_end", "provider", "tier", "bytes", "dollars"})
	for _, row := range rows {
		_ = table.Write([]string{formatTime(row.WindowStart), formatTime(row.WindowEnd), export.EscapeFormula(row.Provider), string(row.Tier),
			strconv.FormatInt(row.ByteCount, 10), strconv.FormatFloat(row.Dollars, 'f', 6, 64)})
	}
}
