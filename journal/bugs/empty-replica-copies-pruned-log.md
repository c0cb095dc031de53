# An empty replica that copied a lagging peer stopped its group

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A had pruned past the log of C, which was down. B lost its disk, and B and C started while A was paused. They then waited for A for ever.

**Cause.** B copied the log of C. A cannot verify that log, and such an answer counts only if a quorum gives it, which took B.

**Fix.** A replica that started empty takes that answer, unless a running peer has confirmed its copy. It would have taken it had A answered first.

**Rejected.** Discarding the copy: the replica may copy the lagging peer again in each round.

**Test.** `TestEmptyReplicaReplacesItsCopyOfALogThatAnotherVoterHasPruned`.
