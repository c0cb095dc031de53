# A change after a restore discarded the settings of stopped nodes

**Found by** an independent model-run test of the operator's tools, in 3 runs of 3.

**Symptom.** After a backup, the cap was lowered and a PoP drained. All nodes stopped, the ledgers were restored, and an unrelated limit was added before the other nodes
started. The cap was then the backup's, and the drain was gone.

**Cause.** A change waited only 3 s for the nodes' statuses. It then took a revision that outranked the lost one, so the nodes overwrote their last copies.

**Fix.** While the ledger is halted and an edge has not reported, only the nodes can change, so that a dead edge can still be removed. Such a version keeps the revision of its base,
and the nodes merge it as they do a restored one.

**Rejected.** Waiting for every node: one dead aggregator would block a drain during the halt. A resume also relies on the edges alone.

**Cost.** A halted ledger refuses other changes until every edge reports or is removed. `steer freeze` still works. Settings that only a stopped node of another role holds are
still lost to a change, as are those that a rolled-back ledger changes before any node has shown it the rollback.

**Still open** as `change-before-stopped-node-reports`. In a simulation, only a stopped aggregator held a confirmed limit. The ledger recovered it at that node's start, even after the resume, but a drain
before that start discarded it.

**Attempt.** We made the restriction and the resume wait for every node. The ledger was then still halted after 150 s, so one dead aggregator keeps all viewers without allowances until it is started or removed.
The other tests of `internal/runtime/node` passed; those with real processes were not run. We did not keep it, and it does not help a rolled-back ledger that has not halted yet.
Merging the lost changes into the later version would need no wait, but a node stores no base for that merge. That was not built.

**Also open.** If the restore's file lacks a later PoP or region, the recovered version takes its edges from the held settings, and so undoes a removal: `edge-removal-during-halt`.
The removed edge may be the only one of a later region, and a version without it would be invalid, which would block the recovery.

**Tests.** `AChangeAfterARestoreKeepsTheSettingsOfStoppedNodes` in `TestProceduresOnRealCluster`, `TestSettingsOfAStoppedAggregatorSurviveARestore`.
`TestSettingsOfAStoppedAggregatorSurviveAChangeAfterARestore` is the expected failure.
