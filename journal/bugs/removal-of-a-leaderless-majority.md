# The removal of a shard's silent voters lost its later decisions

**Found by** an independent model-run test of the operator's tools. [An earlier fix](dead-non-members-stop-shard.md) had caused it.

**Symptom.** Two of a shard's three voters were down, and its former hosts ran on disks from before its move. They waited, until the operator removed the two voters one by one.
The shard then continued from the old log.

**Cause.** A recovery counted removed nodes as at most a minority, because a change that removes more of the voters is refused. But the ledger does not know the voters of a leaderless shard,
and checks each removal against the placement, which the previous removal has already changed.

**Fix.** That rule is deleted. A departing node counts like any other possible voter. Both removals are still accepted, and stay pending until the shard has a leader.

**Rejected.** Refusing the second removal. The ledger cannot tell silent voters from dead former hosts, so it would have to refuse both, and the rule would end no wait.

**Cost.** Removing dead former hosts no longer ends the wait of a restarted shard. A node must start under the name of one, for which an empty directory will do.
Controllers that never hosted the shard still do not delay it.

**Tests.** `TestFormerHostsOnOldDisksWaitForRemovedVoters` checks the records. It replaces the expected failure, which asked only for a refusal.
`TestShardWaitsForDeadFormerHostsUntilTheyStartOnEmptyDisks` replaces the test that required the deleted rule.
