# A replica with a disk from before a restore kept its role unready

**Found by** a model-run test of the operator's tools. A node was replaced and kept its disk. Its role was restored, its former peers were replaced, and the node was added again. It waited for good, and no node of the role was ready.

**Cause.** Only a quorum of the voters in the node's own log could refute that log, and most of them no longer existed.

**Fix.** A quorum of the group's present members refutes it too, if each has finished its recovery and has another history. The log is set aside, or the node exits, as before.

**Cost.** None.

**Test.** `TestReplicaOfAnEarlierHistoryIsRefutedByTheSuccessorsOfItsPeers`.
