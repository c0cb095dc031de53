# steer audit verify failed after a documented deletion

**Found by** an independent model-run test of replication: it deleted `audit/group-N` of a shard that the controller had left, as the manual allows.

**Cause.** `raft.log` keeps a left group's entries, and the check required the audit record at each group's base.

**Fix.** The check does not require it for a shard that the stored settings place on other nodes. It still does for every other group. No cost.

**Test.** `TestVerifyAcceptsTheDeletedLogOfALeftShardOnly`.
