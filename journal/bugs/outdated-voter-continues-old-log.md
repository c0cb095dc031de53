# A voter that had missed a move continued its outdated log

**Found by** an independent model-run test of the operator's tools. The third case was a model's reading of the code, and was then shown in a simulation.

**Symptom.** Committed records were lost, although only a minority of the voters had lost their disks.

1. A shard moved from A to D while C was down. A and B lost their disks, and C returned while D was paused.
2. The ledgers grew from three to five while one was down. The other two of the three lost their disks, and those three started first.
3. A shard's former hosts started on the disks of `steer bootstrap`, while its voters and the ledgers were down.

**Causes.**

1. A recovery let fewer than a quorum of the possible voters be silent. But the intact voter that answers may be the one that missed the move.
2. A ledger took its possible voters from settings that were as old as its log.
3. A replica with an empty log skipped both waits.

**Fix.** A recovery that counts a recovering voter waits for every possible voter, also with an empty log. A ledger adds those of its deployment file, and may copy their log.

**Rejected.** Keeping the old rule while the log's voters are the placement: removing the silent node makes them so. Dropping a shard's former hosts from the settings once its move is
complete would shorten the waits, but needs a settings version after each move. It was [built later](dead-former-host-stops-shard.md).

**Cost.** After a restart of its majority, a shard waits for one dead former host, not only for two. A group also waits for an added node that has not started yet, and the ledgers for one that only their file lists.
If an added ledger has an unusable address, and a majority restarts before that is corrected, the ledgers need a restore from their own directories. At the first start, shards wait for
the ledger's first settings.

**Still open** as `outdated-file-hides-added-ledgers`: in case 2 with the old file on all three, nothing on their machines names the added ledgers. While the other nodes are down, that is the same
input as a cluster that never grew, which must recover. The ledgers now [ask the other roles first](outdated-file-hides-added-ledgers.md), which helps while one of those runs.

**Tests.** `TestOutdatedVoterWaitsForTheOnlyNodeThatKnowsOfAMove`, `TestOutdatedLedgerWaitsForTheLedgersOfItsFile`, `TestFormerHostsOnBootstrapDisksWaitForTheirSuccessors`.
Two tests required a recovery beside a silent possible voter, which is case 1. `TestRestartedGroupRecoversThoughANodeThatNeverHostedItIsDead` and
`TestShardWaitsForDeadFormerHostsUntilTheyStartOnEmptyDisks` replace them. `TestRestartsDuringAReplacementStopNoGroup` required the same after a restart of all three voters, and now requires the wait until the new node starts. `LedgersRestartDuringAReplacement` in `TestProceduresOnRealCluster` starts that node before its next change.
`TestRunningVoterOfAnAbandonedHistoryRejoins` used it to fork the history, and now hides that voter from the hosts.

The wait with an empty log changes the start of every simulation. On an earlier commit, `TestLostAndLateOffersBarelyDelayJoinsAndEvacuation` then measured 1.25 against its limit of 1.2, though 1.06 on 24 seeds.
It now passes unchanged, with little margin.
