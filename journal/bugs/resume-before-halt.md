# A resume succeeded before the halt

Found by an independent model-run test of the operator's tools, in 5 runs of 16.

**Symptom.** Right after a rollback of all disks, `steer resume` exited with 0, and the ledger halted a moment later.

**Cause.** A leader finds a rollback only when an edge's message arrives, and the command took "not halted yet" for running.

**Fix.** The ledger, and each shard, counts as running only once every edge has shown it an allowance or a position that its log has.

**Cost.** `steer resume` fails while an edge is unreachable, even if nothing is halted.

**Test.** `TestLedgerDoesNotCountAsRunningBeforeItFindsARollback`.
