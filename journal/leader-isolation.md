# A leader that reaches too few clients

**Problem.** Raft keeps a leader that reaches its followers, whoever else it reaches. A shard's leader without edges issued no decision for as long as the partition lasted. A ledger's leader
that reached only its followers gave out no money: `scenarios/isolated-ledger-leader.yaml` refused 25% of the joins, and half with a leader that reached only its own site.

This file was written afterwards from the two commits, so it lists only what those show.

| Option | Commit | Result |
|---|---|---|
| A rule in the controller. A replica that has had no nonce for 1.5 s says so in an `EdgeOutage` message, and the leader transfers to one that does not. | f021c98d | It ended the shards' case. It knew only all or none, and did nothing for the ledger. |
| One rule in the Raft host. Each replica adds the number of clients that it misses to its Raft messages. | 9b84e08d | Chosen. It covers both roles, deletes that message, and is 14 lines shorter. |

The rule compares replicas, and has no threshold. So an outage of all clients moves no leader, and one that reaches only its own site still hands over. The leader waits 1.5 s, in which the others
can notice the same outage, and then transfers to the member with the lowest count that can lead.

The ledger counts the shards that have not asked it for a slice. A controller counts 1 if it reaches no edge of the shard, so a leader that reaches one edge of many keeps its shard.

**Tests.** `TestLeaderThatReachesNoEdgeHandsOver`, `TestLedgerLeaderThatReachesOnlyItsFollowersHandsOver`.
