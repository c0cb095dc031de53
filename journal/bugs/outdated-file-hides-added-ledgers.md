# Ledgers with an old file continued an outdated log

**Found by** a model's review of [an earlier fix](outdated-voter-continues-old-log.md). The twin was a model's reading of the code, and was then shown in a simulation.

**Symptom.** The ledgers grew from three to five while one was down. The other two of the three lost their disks. Those three started with the old deployment file, and continued the outdated log,
although every edge had settings that named the other two.

**Cause.** A recovering ledger took its possible voters only from its own disk and file.

**Fix.** A ledger that counts a recovering voter first asks the nodes of the other roles for later settings. It waits for the ledgers of the latest ones, and may copy their log.

**A twin.** A group grew from one voter to three, and the first one started on its disk from before that. It had no recovering peer, so it skipped every wait, even with a current file. A sole voter now waits like any other.

**Rejected.** Waiting for the other nodes without a timeout: ledgers that have outlived all of them could never commit their replacements. Refusing to recover after a majority of a log's voters started empty misses old disks.

**Cost.** In the simulator, the ledger has a leader 200 ms after a restart of all ledgers, in place of 100 ms. While a node of another role is down, it takes 2.2 s. A shard with one replica now waits for the ledgers at its start.

**Still open** as `outdated-file-hides-added-ledgers` if no node with the later settings answers. The three ledgers then have the same input as in a cluster that never grew, which must recover.

**Tests.** `TestOutdatedLedgerWithAnOutdatedFileWaitsForAddedLedgers` was the expected failure. `TestOutdatedLedgerLearnsOfAddedLedgersFromAnyOneNode`, `TestOldDiskOfAFormerSoleVoterDoesNotContinueItsLog`,
`TestRestartedLedgersWaitOnlyBrieflyForOtherRoles`. `TestOutdatedLedgerWaitsForAddedLedgersThoughNoOtherNodeRuns` is the expected failure now.

**Later.** [Witnesses and generations](../generations.md) closed what was still open.
