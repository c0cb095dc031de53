# A repair discarded valid audit records

**Found by** an independent model-run test of replication. One controller was pruned, and one bit of another's first segment was flipped. That replica
lost 1,056 valid records, although the third had the segment.

**Cause.** The download took the first peer's prune marker as its own.

**Fix.** A repair never skips; if no peer has the segment, it keeps reporting the damage. A catch-up skips only when one peer has pruned the segment, and
each other has answered without it or has missed three requests. Local segments before such a gap stay until the replica's own limit reaches them.
Waiting for every peer without a bound was rejected: one dead member would block each replacement once retention runs.

**Cost.** A catch-up over a pruned range waits up to about 5 s for each dead peer (from the timeouts; not measured). Readers do not show the segments before a gap.

**Tests.** `internal/storage/replica/prune_test.go`.
