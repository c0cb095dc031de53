package incident

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/sliceutil"
)

// Incident is a group of related findings.
type Incident struct {
	Category         string             `json:"category" doc:"The part that failed, such as pops/alpha, pops for several providers, or control_plane. Empty if only symptoms are known."`
	Cause            status.FindingKind `json:"cause" doc:"The kind of finding that explains the others."`
	Severity         status.Severity    `json:"severity" enum:"critical,warning,notice"`
	Summary          string             `json:"summary"`
	StartedAt        time.Time          `json:"started_at"`
	EndedAt          time.Time          `json:"ended_at,omitzero" doc:"Absent while the incident lasts."`
	UnconfirmedSince time.Time          `json:"unconfirmed_since,omitzero" doc:"Present if the incident stays open because its sources stopped reporting."`
	UpdatedAt        time.Time          `json:"updated_at"`
	ObservedSeconds  float64            `json:"observed_seconds" doc:"The sum, over the seconds that confirmed it, of the share of the nodes that reported."`
	Source           string             `json:"source,omitempty" doc:"The ledger that began this record."`
	HasMajority      bool               `json:"has_majority,omitempty" doc:"Most nodes reported throughout the 30 s before this record last had the incident as open."`
	Impact           *ViewerImpact      `json:"impact,omitempty" doc:"Absent if the audience before the incident is unknown."`
	LateViewerCount  int64              `json:"late_viewer_count,omitempty" doc:"The most passive players of the whole service that only late logs showed. The impact leaves them out."`
	Entries          []Entry            `json:"entries"`
}

// Entry is one finding, or one member of a finding. A relapse is another entry.
type Entry struct {
	Kind    status.FindingKind `json:"kind"`
	Subject string             `json:"subject,omitempty"`
	status.Member
	MissingCount int64           `json:"missing_count,omitempty" doc:"That of a PoP when its fault began."`
	Severity     status.Severity `json:"severity,omitempty" doc:"That of the finding, while the entry is open."`
	Text         string          `json:"text,omitempty" doc:"That of the finding, while the entry is open."`
}

type entryKey struct {
	kind          status.FindingKind
	subject, name string
}

func (e *Entry) getKey() entryKey { return entryKey{e.Kind, e.Subject, e.Name} }

// IsOpen reports whether the incident still lasts.
func (i *Incident) IsOpen() bool { return i.EndedAt.IsZero() }

// Overlaps reports whether the incident lasted at any time from from to until. A zero until means no limit.
func (i *Incident) Overlaps(from, until time.Time) bool {
	return (until.IsZero() || !i.StartedAt.After(until)) && (i.IsOpen() || !i.EndedAt.Before(from))
}

func (i *Incident) hasName(name string) bool {
	return slices.ContainsFunc(i.Entries, func(entry Entry) bool { return entry.Name == name })
}

// listDistinct returns the values of the entries, in order and without "" or repetitions.
func (i *Incident) listDistinct(getValue func(Entry) string) (values []string) {
	for _, entry := range i.Entries {
		if value := getValue(entry); value != "" && !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

// listRegions returns no region for an incident of the whole service.
func (i *Incident) listRegions() []string {
	return i.listDistinct(func(entry Entry) string { return entry.Region })
}

// coversRegion reports whether the incident concerns region, of which "" means the whole service.
func (i *Incident) coversRegion(region string) bool {
	regions := i.listRegions()
	return region == "" || len(regions) == 0 || slices.Contains(regions, region)
}

// listFailedNames returns the names of what has failed or, if that is unknown, of what shows the main symptom.
func (i *Incident) listFailedNames() []string {
	return i.listDistinct(func(entry Entry) string {
		if i.isSideEffect(entry) || rules[entry.Kind].isSymptom && entry.Kind != i.Cause {
			return ""
		}
		return entry.Name
	})
}

func (i *Incident) measureDuration(entry Entry) time.Duration {
	return cmp.Or(entry.ResolvedAt, entry.RecoveringSince, i.UpdatedAt).Sub(entry.Since)
}

// isSideEffect reports whether entry is a brief congestion beside a longer fault, such as the viewers who leave a failed
// PoP cause at its neighbors.
func (i *Incident) isSideEffect(entry Entry) bool {
	rule, duration := rules[entry.Kind], i.measureDuration(entry)
	return rule.isVolatile && duration < minVolatileDuration && slices.ContainsFunc(i.Entries, func(other Entry) bool {
		isLonger := i.measureDuration(other) >= max(2*duration, minVolatileDuration)
		switch otherRule := rules[other.Kind]; {
		case otherRule.isSymptom:
			return false
		case !otherRule.isVolatile:
			return isLonger || other.Kind == i.Cause
		default:
			return isLonger && !i.isCorrelated(entry) && (rule.isEstimate || !entry.ResolvedAt.IsZero() && entry.Since.Sub(other.Since) > 2*defaultMinDuration)
		}
	})
}

// isCorrelated reports whether entry began together with enough others of its kind for them to confirm each other.
func (i *Incident) isCorrelated(entry Entry) bool {
	return sliceutil.CountMatches(i.Entries, func(other Entry) bool {
		return other.Kind == entry.Kind && other.Since.Sub(entry.Since).Abs() <= defaultMinDuration
	}) >= status.MinCorrelatedCount
}

// findCause returns the kind whose entries have lasted longest in total. It is a symptom only if all kinds are.
func (i *Incident) findCause() status.FindingKind {
	candidates := slices.DeleteFunc(slices.Clone(i.Entries), func(entry Entry) bool { return rules[entry.Kind].isSymptom })
	if len(candidates) == 0 {
		candidates = i.Entries
	}
	durations := map[status.FindingKind]time.Duration{}
	for _, entry := range candidates {
		if !i.isSideEffect(entry) {
			durations[entry.Kind] += i.measureDuration(entry)
		}
	}
	return slices.MaxFunc(candidates, func(a, b Entry) int { return cmp.Compare(durations[a.Kind], durations[b.Kind]) }).Kind
}
