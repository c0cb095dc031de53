package incident

import (
	"time"

	"kiwara.example/steer/internal/admin/status"
)

// maxKindChangeGap is the time in which viewers return to a PoP whose requests failed, and lower its estimate again.
const maxKindChangeGap = 15 * time.Second

// run is a series of consecutive views that confirm an entry.
type run struct {
	first, last time.Time
	kind        status.FindingKind
	// startedAt is the entry's own start, which may precede first, unless that belongs to an earlier run.
	startedAt time.Time
}

// getRunKey is the same for all volatile findings about one PoP, since a brownout shows as each of them in turn.
func (e *Entry) getRunKey() entryKey {
	if rules[e.Kind].isVolatile {
		return entryKey{name: e.Name}
	}
	return e.getKey()
}

// updateRuns extends or starts the run of each confirmed observation.
func (t *Tracker) updateRuns(now time.Time, observations []observation) {
	runs := map[entryKey]run{}
	for key, earlier := range t.runs {
		if now.Sub(earlier.last) <= groupingWindow {
			runs[key] = earlier
		}
	}
	for _, observed := range observations {
		if !observed.finding.UnconfirmedSince.IsZero() {
			continue
		}
		current := runs[observed.entry.getRunKey()]
		isChangeOfKind := observed.entry.Kind != current.kind && now.Sub(current.last) < maxKindChangeGap
		if current.last.IsZero() || !current.last.Equal(t.observedAt) && !isChangeOfKind {
			current.first, current.startedAt = now, now
			if observed.entry.Since.After(current.last) {
				current.startedAt = observed.entry.Since
			}
		}
		current.last, current.kind = now, observed.entry.Kind
		runs[observed.entry.getRunKey()] = current
	}
	t.runs, t.observedAt = runs, now
}
