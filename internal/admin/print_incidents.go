package admin

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"time"

	"kiwara.example/steer/internal/admin/incident"
)

// IncidentPrinter prints incidents for people.
type IncidentPrinter struct {
	// IsComplete also lists each incident's entries.
	IsComplete bool
}

// Print prints a paragraph for each incident.
func (p IncidentPrinter) Print(output io.Writer, incidents []incident.Incident) {
	if len(incidents) == 0 {
		fmt.Fprintln(output, "No incident is on record.")
	}
	for index, i := range incidents {
		if index > 0 {
			fmt.Fprintln(output)
		}
		fmt.Fprintf(output, "%s  %s  %s, %s\n  %s\n  %s\n", formatTime(i.StartedAt), i.Severity, i.Cause, formatProgress(&i), i.Summary, formatImpact(i.Impact))
		if i.LateViewerCount > 0 {
			fmt.Fprintf(output, "  These figures leave out the service's %d passive players that only late logs show.\n", i.LateViewerCount)
		}
		if p.IsComplete {
			printTable(output, "  FROM\tUNTIL\tKIND\tSUBJECT", i.Entries, formatEntry)
		}
	}
}

func formatProgress(i *incident.Incident) string {
	switch {
	case !i.IsOpen():
		return fmt.Sprintf("ended after %v", i.EndedAt.Sub(i.StartedAt).Round(time.Second))
	case !i.UnconfirmedSince.IsZero():
		return "open, with no data since " + i.UnconfirmedSince.Format(time.TimeOnly)
	default:
		return "open"
	}
}

func formatImpact(impact *incident.ViewerImpact) string {
	const unknownText = "effects unknown"
	if impact == nil {
		return unknownText
	}
	text := ""
	if impact.AffectedCount != nil {
		text = fmt.Sprintf("%d viewers affected; ", *impact.AffectedCount)
	}
	if impact.MissingCount > 0 {
		text += fmt.Sprintf("up to about %d more that reached no edge; ", impact.MissingCount)
	}
	effects := impact.Effects
	if effects == nil {
		return text + unknownText
	}
	text += fmt.Sprintf("%d moves, %d joiners refused, %.0f s stalled, ", effects.MovedCount, effects.RefusedCount, effects.StalledSeconds)
	text += formatBitrateChange(effects)
	if effects.ExtraDollars == nil {
		text += ", spend unknown"
	} else {
		text += fmt.Sprintf(", spend %+.2f dollars", *effects.ExtraDollars)
	}
	if effects.IsPartial {
		text += " (incomplete data)"
	}
	return text
}

func formatBitrateChange(effects *incident.Effects) string {
	change := effects.Bitrate
	switch {
	case effects.BitrateLostKbps == nil:
		return "bitrate unknown"
	case change == nil:
		return fmt.Sprintf("bitrate %+.0f kbit/s (sample size unknown)", -*effects.BitrateLostKbps)
	case math.Abs(*effects.BitrateLostKbps) <= change.VariationKbps:
		return fmt.Sprintf("bitrate within its usual variation of %.0f kbit/s (%d viewers)", change.VariationKbps, change.ViewerCount)
	default:
		return fmt.Sprintf("bitrate %+.0f kbit/s (%d viewers, against the %d s before)", -*effects.BitrateLostKbps, change.ViewerCount, change.BaselineSeconds)
	}
}

func formatEntry(entry incident.Entry) string {
	until := "-"
	if !entry.ResolvedAt.IsZero() {
		until = entry.ResolvedAt.Format(time.TimeOnly)
	}
	return fmt.Sprintf("  %s\t%s\t%s\t%s", entry.Since.Format(time.TimeOnly), until, entry.Kind, cmp.Or(entry.Name, entry.Subject))
}
