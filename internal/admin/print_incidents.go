package admin

import (
	"cmp"
	"fmt"
	"io"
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
		fmt.Fprintf(output, "%s  %s  %s, %s\n  %s\n  %s\n", formatTime(i.StartedAt), i.Severity, i.Cause, i.FormatProgress(), i.Summary, i.FormatImpact())
		if i.LateViewerCount > 0 {
			fmt.Fprintf(output, "  These figures leave out the service's %d passive players that only late logs show.\n", i.LateViewerCount)
		}
		if p.IsComplete {
			printTable(output, "  FROM\tUNTIL\tKIND\tSUBJECT", i.Entries, formatEntry)
		}
	}
}

func formatEntry(entry incident.Entry) string {
	until := "-"
	if !entry.ResolvedAt.IsZero() {
		until = entry.ResolvedAt.Format(time.TimeOnly)
	}
	return fmt.Sprintf("  %s\t%s\t%s\t%s", entry.Since.Format(time.TimeOnly), until, entry.Kind, cmp.Or(entry.Name, entry.Subject))
}
