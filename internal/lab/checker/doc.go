// Package checker judges the five promises from a recorded history. It imports no role and shares no constant with
// one, so that a mistake in a role cannot hide itself.
//
// # Violations
//
//   - sequence: An edge applies a lower sequence of a cohort than it has applied before, also across a restart.
//   - fencing: An edge applies a batch after a later epoch of its shard has issued, whether or not that edge knows of
//     it.
//   - budget: A window's bill exceeds the cap, or a shard with an unconfirmed budget raises a ceiling or a premium
//     share.
//   - freshness: A decision or renewal rests on telemetry over 15 s old, or a hold raises cost or drops more than one
//     rung.
//   - headroom: An advert is exceeded by some 10 s window that it covers, in viewers or in headroom_kbps. A window may
//     start at any millisecond.
//   - durability: An applied decision is missing from the audit log, or differs from it.
//   - replay: A replica's audit log is unreadable or differs from the longest one, or a cohort's sequences have a gap.
//
// The flag --history keeps the input in DIR/history, and steer check DIR judges that again. The files are JSON Lines,
// which Record in internal/lab/history/record.go defines. An incomplete last line, which a killed process leaves, is
// ignored.
package checker
