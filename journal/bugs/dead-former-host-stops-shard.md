# One dead former host stopped a restarted shard

**Found by** a model's review. It was the recorded cost of [an earlier fix](outdated-voter-continues-old-log.md).

**Symptom.** A shard had left a controller long ago. That controller died, and a majority of the shard restarted. All its members ran, but it had no leader.

**Cause.** The settings kept every former host until its removal from the deployment, and a recovery waits for each as a possible voter.

**Fix.** The version that completes a removal also drops the former hosts, once all moves are complete. The recovery rule is unchanged: the settings still list every node that can be a voter.
Two conditions keep a leader with an old placement from adding a dropped host again. Every voter must have reported the present settings, and a restarted controller adds no member until the ledgers have confirmed its own.

**A twin.** Such a version could take the number of an operator's concurrent change, which then got 409. That was already so for removals. The ledger now builds the change again.

**Rejected.** Dropping the hosts shard by shard needs several versions for one change.

**Cost.** One more settings version after a change that moves shards. While one move is incomplete, or a voter of a moved shard is down, all former hosts stay.

**Tests.** `TestShardRecoversThoughTheHostsOfItsCompletedMovesAreDead`, `TestVoterWithAnOldPlacementAddsNoHostThatTheSettingsOmit`, `TestCompletionOfAMoveFailsNoConcurrentChange`.
`TestShardWaitsForDeadFormerHostsUntilTheyStartOnEmptyDisks` required the stop. It keeps its checks, and now hides the completion from the ledgers until the shard has stopped. Hiding it for the whole test let a premature completion of a removal pass.
