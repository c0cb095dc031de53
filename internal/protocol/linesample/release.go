package linesample

import "kiwara.example/steer/internal/runtime/clock"

const (
	// A ledger releases changes to the others at releaseRate a second, after a burst of releaseBurst, and each within maxReleaseDelay.
	releaseRate     = ExactCount
	releaseBurst    = 8 * ExactCount
	maxReleaseDelay = 10 * clock.Second
)

// releaseSchedule delays a ledger's changes while it has many, as at a window's start. The other ledgers get the same lines from the
// edges, and need them only after a fault. Most are displaced during the delay, and are then never sent.
type releaseSchedule struct {
	// version is the last released one. All changes until completeAt are released.
	version    uint64
	completeAt clock.Millis
	// marks has the versions after that, with the times at which they were first seen.
	marks     []versionMark
	credit    uint64
	updatedAt clock.Millis
}

type versionMark struct {
	version uint64
	at      clock.Millis
}

// advance takes the version of the set at now.
func (r *releaseSchedule) advance(now clock.Millis, version uint64) {
	if r.updatedAt == 0 {
		// These changes are from the disk.
		r.version, r.credit, r.updatedAt = version, releaseBurst, now
	}
	r.credit = min(r.credit+uint64(max(0, now-r.updatedAt)*releaseRate/clock.Second), releaseBurst)
	r.updatedAt = now
	count := min(r.credit, version-r.version)
	r.version, r.credit = r.version+count, r.credit-count
	if len(r.marks) == 0 || r.marks[len(r.marks)-1].version < version {
		r.marks = append(r.marks, versionMark{version, now})
	}
	for len(r.marks) > 0 && (r.marks[0].version <= r.version || now-r.marks[0].at >= maxReleaseDelay) {
		r.version, r.completeAt = max(r.version, r.marks[0].version), r.marks[0].at
		r.marks = r.marks[1:]
	}
}
