# One of two overlapping syncs could miss a write-back error

**Found by** a model's reading of the code. It was not shown on a real device.

**Cause.** Linux reports a write-back error once per open file description. Up to 16 syncs of `raft.log` shared one, so a later sync could take the error of an
earlier one's data, and the earlier one was acknowledged.

**Fix.** The store opens 16 descriptors before its first write, and no two pending syncs use the same one. Opening one for each sync was rejected, because a rewrite
renames the file in the background.

**Cost.** 15 more descriptors for each controller and ledger.

**Test.** `TestEachOverlappingSyncReportsAWriteBackError`, on a file system that models this reporting.
