# A counter's backlog counted in two windows

**Found by** the seeded test of each PoP's sources of usage. After a restore, `steer spend` showed 118% of the bill. Without one it showed up to 100.09%.

**Cause.** An estimate divides an increment that spans a boundary, and each window takes the higher of its counter and its lines. So the bytes that the estimate misplaced counted by the counter in one window, and by the lines in the other.

**Fix.** Each window records which of its metered bytes may be a neighbor's. If a window's lines exceed its complete readings, those bytes move to it, as far as the neighbor's own lines allow (`redating.go`).
The counter's total stays, and so does the bound that enforces the cap. Dating the backlog correctly at the restore is impossible, because the lines may arrive later.

**Cost.** Two stored fields. A window's spend can fall, by what its neighbor's lines have added.

**Tests.** `TestRestoreReportsABacklogOnce`, which was the expected failure `restore_misdates_a_backlog`, and the seeded test.
