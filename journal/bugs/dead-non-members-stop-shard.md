# Dead controllers stopped a shard that they had never hosted

**Found by** an independent model-run test of the operator's tools. [An earlier fix](former-members-continue-old-log.md) had caused it.

**Symptom.** Two of nine controllers were dead, and two of a shard's three replicas restarted. All its members ran, but it had no leader. Removing the dead controllers did not help.

**Cause.** The recovery took every controller for a possible voter. A removal completes only once each shard's leader has reported, so each waited for the other.

**Fix.** The settings list each shard's former hosts. Once a majority of the ledgers has confirmed its settings, a recovery waits only for those and the present ones. It still probes all
controllers. Removed nodes count as at most a minority, since a change that removes more of the voters is refused.

**Rejected.** Using stored settings unconfirmed: they may be as old as the disk.

**Cost.** One field in the settings. Placements from before the upgrade are unknown, so for them the rule is that of a8c4d8d. Without a majority of the ledgers, a restarted replica waits as before.
Two dead former hosts stop a restarted shard of three until they start or are removed. While a shard has no leader, a removal is checked against its placement, not its voters.

**Partly undone.** Counting removed nodes as a minority [lost decisions](removal-of-a-leaderless-majority.md).

**Tests.** `TestShardRecoversThoughControllersThatNeverHostedItAreDead`, `TestShardWaitsForDeadFormerHostsUntilTheyStartOnEmptyDisks`.
