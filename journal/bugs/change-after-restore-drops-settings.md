# A change after a restore discarded the settings of stopped nodes

**Found by** an independent model-run test of the operator's tools, in 3 runs of 3.

**Symptom.** After a backup, the cap was lowered and a PoP drained. All nodes stopped, the ledgers were restored, and an unrelated limit was added before the other nodes
started. The cap was then the backup's, and the drain was gone.

**Cause.** A change waited only 3 s for the nodes' statuses. It then took a revision that outranked the lost one, so the nodes overwrote their last copies.

**Fix.** While the ledger is halted and an edge has not reported, only the nodes can change, so that a dead edge can still be removed. Such a version keeps the revision of its base,
and the nodes merge it as they do a restored one.

**Rejected.** Waiting for every node: one dead aggregator would block a drain during the halt. A resume also relies on the edges alone.

**Cost.** A halted ledger refuses other changes until every edge reports or is removed. `steer freeze` still works.

Two remainders have their own entries: [settings that only another role holds](change-before-stopped-node-reports.md), and [a removal during the halt](edge-removal-during-halt.md).

**Tests.** `AChangeAfterARestoreKeepsTheSettingsOfStoppedNodes` in `TestProceduresOnRealCluster`, `TestSettingsOfAStoppedAggregatorSurviveARestore`.
