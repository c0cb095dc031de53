package restoredrill

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/recorder"
	"kiwara.example/steer/internal/runtime/clock"
)

// minSkippedSequence is below any Unix time in milliseconds, to which a resume skips, and above any count of batches.
const minSkippedSequence = 1 << 40

// Loss is a history.Sink that finds the two effects of a restore on the history: a cohort's sequences skip ahead, and
// the decisions between the backup's end and the skip are not in the audit log.
type Loss struct {
	applied []history.Record
	// auditedSequences is by cohort.
	auditedSequences map[string][]uint64
	// backedUpSequences has the last sequence of each cohort in the logs that were backed up.
	backedUpSequences map[string]uint64
}

// NewLoss returns a Loss with an empty history.
func NewLoss() *Loss { return &Loss{auditedSequences: map[string][]uint64{}} }

// Append implements history.Sink.
func (l *Loss) Append(record history.Record) {
	switch record.Type {
	case history.TypeApply:
		l.applied = append(l.applied, record)
	case history.TypeAudit:
		l.auditedSequences[record.Cohort] = append(l.auditedSequences[record.Cohort], record.Sequence)
	}
}

// SetBackups makes SubtractFrom excuse no decision that was in a log from which backups were taken.
func (l *Loss) SetBackups(t *topology.Topology, backups Backups) {
	backedUp := NewLoss()
	recorder.ExportRun(backedUp, recorder.Run{Topology: t, Replicas: backups.sources})
	l.backedUpSequences = map[string]uint64{}
	for cohort, sequences := range backedUp.auditedSequences {
		l.backedUpSequences[cohort] = slices.Max(sequences)
	}
}

// SubtractFrom removes from violations those that one restore explains, from a backup of the scenario time backupAt. A
// sequence that was issued twice is not among them.
func (l *Loss) SubtractFrom(violations checker.Violations, backupAt clock.Millis) {
	lastRestored := map[string]uint64{}
	for cohort, sequences := range l.auditedSequences {
		slices.Sort(sequences)
		restoredCount, _ := slices.BinarySearch(sequences, minSkippedSequence)
		if restoredCount > 0 {
			lastRestored[cohort] = sequences[restoredCount-1]
		}
		if restoredCount < len(sequences) {
			violations[checker.Replay]--
		}
	}
	for _, record := range l.applied {
		isAfterBackup := record.Sequence > max(lastRestored[record.Cohort], l.backedUpSequences[record.Cohort])
		if isAfterBackup && record.Sequence < minSkippedSequence && clock.Millis(record.TimeMs) >= backupAt {
			violations[checker.Durability]--
		}
	}
}
