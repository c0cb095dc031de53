package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// The history forks if the ledger loses versions, and commits a change before their last holder has reported. No node has the
// common base, so each version records when each field was last changed. In a merge, the later change of a field wins.

const (
	// maxFieldChangeCount bounds Settings.FieldChanges.
	maxFieldChangeCount = 1024
	// maxRankedEntryCount is the most entries of a table that one change ranks singly. A larger change ranks the table.
	maxRankedEntryCount = 64
	// maxKeptEntryCount is the most entries of a table whose ranks a version keeps.
	maxKeptEntryCount   = 2 * maxRankedEntryCount
	capField            = "budget.cap_dollars"
	targetField         = "budget.target_dollars"
	realignmentsField   = "budget.realignments"
	scheduleFieldPrefix = "budget.schedule."
	// These rank Settings.FileCap and Settings.FileSteering.
	fileCapField      = "file_cap"
	fileSteeringField = "file_steering"
)

// fieldRanks is the decoded form of Settings.FieldChanges. No rank falls from a version to its successor.
type fieldRanks struct {
	byField map[string]int64
	// evictedRank bounds the ranks that maxFieldChangeCount has evicted.
	evictedRank int64
}

func (s *Settings) decodeFieldRanks() fieldRanks {
	changes := s.encoded.GetFieldChanges()
	ranks := fieldRanks{byField: map[string]int64{}}
	for _, change := range changes {
		ranks.byField[change.Field] = change.Rank
	}
	if len(changes) == maxFieldChangeCount {
		ranks.evictedRank = changes[0].Rank
	}
	return ranks
}

func (r fieldRanks) getRank(field string) int64 { return max(r.byField[field], r.evictedRank) }

func (r fieldRanks) raiseRank(field string, rank int64) {
	r.byField[field] = max(r.getRank(field), rank)
}

func (r fieldRanks) encode() []*message.FieldChange {
	// Older entries pass their ranks to their table, so that they evict no other field.
	for _, table := range config.TableFields {
		entries := r.listChanges(table + ".")
		for _, entry := range entries[:max(0, len(entries)-maxKeptEntryCount)] {
			r.raiseRank(table, entry.Rank)
			delete(r.byField, entry.Field)
		}
	}
	changes := r.listChanges("")
	return changes[max(0, len(changes)-maxFieldChangeCount):]
}

// listChanges returns the fields that start with prefix, in ascending order of rank.
func (r fieldRanks) listChanges(prefix string) (changes []*message.FieldChange) {
	for field, rank := range r.byField {
		if strings.HasPrefix(field, prefix) {
			changes = append(changes, &message.FieldChange{Field: field, Rank: rank})
		}
	}
	slices.SortFunc(changes, func(a, b *message.FieldChange) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Field, b.Field))
	})
	return changes
}

// isPlacementField reports whether a restore takes field from the deployment file.
func isPlacementField(field string) bool {
	return field == "replica_count" || strings.HasPrefix(field+".", "nodes.")
}

// getOverrideField does not use the identifier, which both sides of a fork can assign.
func getOverrideField(override *message.Override) string {
	return fmt.Sprint("overrides.", override.CreatedAtMs)
}

func hasOverride(overrides []*message.Override, override *message.Override) bool {
	return slices.ContainsFunc(overrides, func(other *message.Override) bool { return other.CreatedAtMs == override.CreatedAtMs })
}

// getScheduledCapRank returns the start of the first window of a cap that is scheduled at from.
func (s *Settings) getScheduledCapRank(from time.Time) int64 {
	windows := s.Topology.Windows
	return int64(windows.StartOf(windows.WindowAt(clock.FromTime(from)-1) + 1))
}

// recordFieldChanges raises the ranks of what an operator's draft changes.
func (d *Draft) recordFieldChanges(differences []config.Difference) {
	start, _ := d.getWindowBounds()
	scheduled, _ := d.base.Topology.Deployment.Budget.SplitSchedule(start)
	if current, _ := d.Deployment.Budget.SplitSchedule(start); !scheduled.From.IsZero() && current.From.IsZero() {
		// The draft has made a scheduled cap the base cap. That changed at the start of its first window.
		rank := d.base.getScheduledCapRank(scheduled.From)
		d.ranks.raiseRank(capField, rank)
		d.ranks.raiseRank(targetField, rank)
	}
	fields := slices.Clone(d.overrideFields)
	entriesByTable := d.Deployment.Audience.ListChangedEntries(&d.base.Topology.Deployment.Audience)
	for _, difference := range differences {
		ranked, isTable := entriesByTable[difference.GetField()]
		if !isTable || len(ranked) > maxRankedEntryCount {
			ranked = []config.Difference{difference}
		}
		for _, part := range ranked {
			fields = append(fields, part.GetField())
		}
	}
	if d.editsFileCap || d.next.FileCap != d.base.encoded.GetFileCap() {
		fields = append(fields, fileCapField)
	}
	if d.editsFileSteering || d.next.FileSteering != d.base.encoded.GetFileSteering() {
		fields = append(fields, fileSteeringField)
	}
	for _, field := range slices.Compact(fields) {
		d.ranks.raiseRank(field, max(d.next.ChangedAtMs, d.next.Revision.Rank, d.ranks.getRank(field)+1))
	}
}

// BuildRebased returns what a node with s installs in place of next. That is next, plus the changes of s that it lacks, under a
// revision that the ledger recovers. It is nil if no such change remains. The error names those that next or now makes invalid.
func (s *Settings) BuildRebased(next *Settings, now clock.Millis) (*message.Settings, error) {
	nextRanks := next.decodeFieldRanks()
	isMerged := func(field string) bool { return !isPlacementField(field) }
	isLost := func(change *message.FieldChange) bool {
		return isMerged(change.Field) && change.Rank > nextRanks.getRank(change.Field)
	}
	if s.GetRevision().HistoryId != next.GetRevision().HistoryId || !slices.ContainsFunc(s.encoded.GetFieldChanges(), isLost) {
		return nil, nil
	}
	draft, err := NewDraft(next, clock.Millis(next.encoded.ChangedAtMs), systemAuthor, next.encoded.Reason)
	if err != nil {
		return nil, err
	}
	draft.next.Version = next.Version
	draft.next.PreviousVersion = s.Version
	held, err := parseDeployment(s.encoded)
	if err != nil {
		return nil, err
	}
	ranks := s.decodeFieldRanks()
	if err := next.requireFixedRealignments(s.Topology, now); err != nil && ranks.getRank(realignmentsField) > nextRanks.getRank(realignmentsField) {
		held.Budget.Realignments = draft.Deployment.Budget.Realignments
		draft.Notes = append(draft.Notes, err.Error())
	}
	// The last change of the cap replaces the caps that either side had scheduled before it.
	windows := next.Topology.Windows
	capChangedAt := clock.Millis(min(max(ranks.getRank(capField), nextRanks.getRank(capField)), next.encoded.ChangedAtMs))
	trimmedAt := windows.StartOf(windows.WindowAt(capChangedAt)).Time()
	held.Budget.TrimSchedule(trimmedAt)
	draft.Deployment.Budget.TrimSchedule(trimmedAt)
	if err := draft.appendValidEntries(held); err != nil {
		return nil, err
	}
	heldRanks := draft.computeTrimmedRanks(s, trimmedAt)
	draft.mergeTables(&held.Audience, heldRanks)
	if err := draft.copyLaterFields(held, heldRanks, isMerged); err != nil {
		return nil, err
	}
	if err := draft.copyLaterFileValues(s.encoded, held, ranks); err != nil {
		return nil, err
	}
	draft.copyLaterOverrides(s.encoded.Overrides, ranks)
	draft.ranks.copyRanks(ranks, isMerged)
	draft.dropBlockingOverrides()
	conflicts := slices.Concat(draft.Notes, draft.next.Changes)
	encoded, rebased, err := draft.Build()
	if err != nil {
		return nil, err
	}
	changes, err := rebased.listChanges(next)
	if len(changes) == 0 && encoded.FileCap == next.encoded.FileCap && encoded.FileSteering == next.encoded.FileSteering {
		encoded = nil
	}
	for _, conflict := range conflicts {
		err = errors.Join(err, errors.New(conflict))
	}
	return encoded, err
}

// computeTrimmedRanks returns the ranks of source for a schedule that is trimmed at trimmedAt. A later change of a trimmed entry
// outranks the base cap that the draft has derived from its own copy of that entry.
func (d *Draft) computeTrimmedRanks(source *Settings, trimmedAt time.Time) fieldRanks {
	ranks := source.decodeFieldRanks()
	for _, change := range source.encoded.GetFieldChanges() {
		from, err := time.Parse(time.RFC3339, strings.TrimPrefix(change.Field, scheduleFieldPrefix))
		if err == nil && !from.After(trimmedAt) && change.Rank > d.ranks.getRank(change.Field) {
			rank := d.base.getScheduledCapRank(from) + 1
			ranks.raiseRank(capField, rank)
			ranks.raiseRank(targetField, rank)
		}
	}
	return ranks
}

// mergeTables gives source the table entries that the draft has changed later, and each table in ranks the rank of its other entries.
// copyLaterFields then copies the merged tables.
func (d *Draft) mergeTables(source *config.Audience, ranks fieldRanks) {
	isLaterInDraft := map[string]bool{}
	for table, entries := range source.ListChangedEntries(&d.Deployment.Audience) {
		tableRank := ranks.getRank(table)
		for _, difference := range entries {
			entry := difference.GetField()
			if rank := max(tableRank, ranks.getRank(entry)); rank > max(d.ranks.getRank(table), d.ranks.getRank(entry)) {
				ranks.raiseRank(table, rank)
			} else {
				isLaterInDraft[entry] = true
			}
		}
	}
	source.CopyEntries(&d.Deployment.Audience, isLaterInDraft)
}

// appendValidEntries appends the entries that only source has, if the result is valid. Otherwise it leaves them to copyLaterFields.
func (d *Draft) appendValidEntries(source *config.Deployment) error {
	extended, err := d.Deployment.CopyFields(source, nil)
	if err != nil {
		return err
	}
	extended.AppendNewEntries(source)
	extended.AssignUnserved(source.Nodes)
	if extended.Validate() == nil {
		d.Deployment = extended
	}
	return nil
}

// copyLaterFileValues copies the FileCap and FileSteering that encoded, whose deployment is source, has changed later than
// the draft. It omits those of a change that copyLaterFields has discarded, so that the same file counts as an edit again.
func (d *Draft) copyLaterFileValues(encoded *message.Settings, source *config.Deployment, ranks fieldRanks) error {
	discarded, err := d.listLaterDifferences(source, ranks, func(string) bool { return true })
	isCopied := func(field, prefix string) bool {
		return ranks.getRank(field) > d.ranks.getRank(field) &&
			!slices.ContainsFunc(discarded, func(difference config.Difference) bool { return strings.HasPrefix(difference.GetField(), prefix) })
	}
	if isCopied(fileCapField, "budget.") {
		d.next.FileCap = encoded.FileCap
	}
	if isCopied(fileSteeringField, "steering.") {
		d.next.FileSteering = encoded.FileSteering
	}
	return err
}

// listLaterDifferences returns the selected fields in which source differs from the draft, and has the higher rank in ranks.
func (d *Draft) listLaterDifferences(source *config.Deployment, ranks fieldRanks, isSelected func(field string) bool) ([]config.Difference, error) {
	differences, err := source.ListDifferences(d.Deployment)
	return slices.DeleteFunc(differences, func(difference config.Difference) bool {
		field := difference.GetField()
		return !isSelected(field) || ranks.getRank(field) <= d.ranks.getRank(field)
	}), err
}

// copyLaterFields copies the selected fields that source, whose ranks are given, has changed later than the draft. If the result is
// invalid, it copies them change by change, and describes each invalid change in Notes.
func (d *Draft) copyLaterFields(source *config.Deployment, ranks fieldRanks, isSelected func(field string) bool) error {
	differences, err := d.listLaterDifferences(source, ranks, isSelected)
	if err != nil || len(differences) == 0 || d.copyValidFields(source, differences) == nil {
		return err
	}
	differencesByRank := map[int64][]config.Difference{}
	for _, difference := range differences {
		rank := ranks.getRank(difference.GetField())
		differencesByRank[rank] = append(differencesByRank[rank], difference)
	}
	for _, rank := range slices.Sorted(maps.Keys(differencesByRank)) {
		if err := d.copyValidFields(source, differencesByRank[rank]); err != nil {
			d.Notes = append(d.Notes, fmt.Sprintf("%v: %v", differencesByRank[rank], err))
		}
	}
	return nil
}

// copyValidFields changes nothing if it returns an error.
func (d *Draft) copyValidFields(source *config.Deployment, differences []config.Difference) error {
	copied, err := d.Deployment.CopyFields(source, differences)
	if err != nil {
		return err
	}
	copied.AssignUnserved(slices.Concat(d.Deployment.Nodes, source.Nodes))
	if err := cmp.Or(copied.Validate(), copied.ValidateChange(d.Deployment)); err != nil {
		return err
	}
	d.Deployment = copied
	return nil
}

// copyLaterOverrides adds and undoes the overrides that a version with overrides and ranks has added or undone later than the draft.
func (d *Draft) copyLaterOverrides(overrides []*message.Override, ranks fieldRanks) {
	isLater := func(override *message.Override) bool {
		return ranks.getRank(getOverrideField(override)) > d.ranks.getRank(getOverrideField(override))
	}
	d.overrides = slices.DeleteFunc(d.overrides, func(own *message.Override) bool { return isLater(own) && !hasOverride(overrides, own) })
	for _, override := range overrides {
		if !isLater(override) || hasOverride(d.overrides, override) || override.ExpiresAtMs <= d.next.ChangedAtMs {
			continue
		}
		added := proto.CloneOf(override)
		for id := uint64(1); slices.ContainsFunc(d.overrides, func(own *message.Override) bool { return own.Id == added.Id }); id++ {
			added.Id = id
		}
		d.overrides = append(d.overrides, added)
	}
}

// copyRanks raises the selected ranks to those of source, so that a node with an earlier version of source changes nothing.
func (r fieldRanks) copyRanks(source fieldRanks, isSelected func(field string) bool) {
	for field, rank := range source.byField {
		if isSelected(field) {
			r.raiseRank(field, rank)
		}
	}
}
