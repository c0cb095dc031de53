# A leader that reached no edge kept its shard

An independent model-run test of the edges saw no decision in 90 s.

**Cause.** Raft sees only the links between replicas.

**Fix.** A replica without a recent nonce tells the others. A leader in that state transfers the shard to one that has not, and no leadership is balanced to
such a replica.

**Cost.** One new message, sent only during an outage.

**Tests.** `TestLeaderThatReachesNoEdgeHandsOver`.
