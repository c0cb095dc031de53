# A replica with a pruned base exited at every start

**Found by** an independent model-run test of replication, in two ways: a flipped bit in `raft.log` after a prune, and a prune after the disk had filled
during a catch-up. Both leave `raft.log` pointing at a record that was pruned.

**Cause.** The segment check reported a pruned record as valid, the load then failed, and the node exited before it copied a peer's newer log. The prune
also ignored the base, so a burst of over two segments between compactions could take it from every replica.

**Fix.** A pruned base is never loaded; recovery waits for a newer one. The prune keeps the base while `raft.log` reaches the retained records. Keeping it
always was rejected: a replica whose disk cannot hold its backlog could then free nothing.

**Cost.** `steer audit prune` reads `raft.log`. No format changes.

**Tests.** `TestReplicaWhoseStoreEndsAmongPrunedRecordsCopiesANewerLog`, `TestPruneKeepsTheBaseOfAnUncompactedLog`.
