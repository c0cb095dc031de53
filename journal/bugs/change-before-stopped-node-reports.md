# A change discarded the settings that only a stopped node held

**Found by** a model's reading of [an earlier fix](change-after-restore-drops-settings.md), and then shown in a simulation.

**Symptom.** After a restore, only a stopped aggregator held a confirmed limit. A drain before its start discarded the limit. So did a change on a rolled-back ledger that no node had reached yet.

**Cause.** The history had forked, and one rank ordered whole versions. The later side replaced the other.

**Fix.** Each version has the rank of the last change of each field and override. A node that has a higher rank for a field than the version that it receives copies that field into
the version, and raises the revision. The ledger recovers that like any later revision. Ranks never fall along a history, so a node that is only behind merges nothing.

**Failed attempt.** Making the change and the resume wait for every node: one dead aggregator kept the ledger halted after 150 s, and it did not help a ledger that had not found its rollback.

**Rejected.** A three-way merge in the ledger. With two holders of different lost versions, the base of the second merge is the first holder's version, which no log has.

**Cost.** Up to 1,024 names and ranks in a version. The late node halts the ledger again, as it already did without a change. Not merged: a change that a8c4d8d made, one that
1,024 later ones have evicted, and one that a later change makes invalid. Lost changes of `nodes` are not merged either, since a restore takes those from the file.

**Tests.** `TestSettingsOfAStoppedAggregatorSurviveAChangeAfterARestore`, `TestSettingsSurviveAChangeBeforeTheLedgerFindsItsRollback`, the `TestRebase` tests, and the fuzzer's seeds 7820, 7833 and 12025.
