# A restore under the names of removed ledgers never resumed

**Found by** an independent model-run test of the operator's tools. [An earlier fix](outdated-file-readmits-ledger.md) had caused it.

**Symptom.** The ledgers were restored with a file from before their replacement. No other node took their settings. At new addresses, one removed name was enough if that ledger led.

**Cause.** The nodes ignore a removed ledger, and only the leader sent its settings to the nodes that could not reach it.

**Fix.** Until the resume, every restored ledger sends them. One current name is then enough, since the restored version readmits the others.

**A second fix.** `steer restore` asks the edges which ledgers their settings list as removed, and refuses before it writes if the newest answer has all of the file's. A refusal from the backup alone
[was tried and undone](restore-refuses-readded-ledger.md), because a backup lacks the later changes. The edges have them, and the manual leaves the edges running.
The cost is one operation of the node API, and up to 3 s for each restored ledger while an edge does not answer.

**Still open** as `restore-under-removed-names` if all names are removed ones and no edge answers the command. It cannot refuse then, since a restore must work after the loss of every node. No fix in the nodes keeps the revocation: the removed machines have their certificates, their data directories and the old file,
which is all that `steer restore` takes. So they can send every byte that the operator's restore sends, and a node that accepts one accepts the other.
Nothing is lost: the nodes keep their settings, and the restore can be repeated under other names.
Admitting a removed name whose certificate is newer than its removal was considered, and not built: a `steer init --renew` or a rotation with an outdated file would then undo the revocation.

**Tests.** `RestoreUnderRemovedNamesIsRefused` in `TestProceduresOnRealCluster`. `TestRestoreResumesThoughItsLeaderHasARemovedName`. `TestRestoreResumesThoughAllItsLedgersHaveRemovedNames` runs the restore, and replaces the expected failure that only read the list of removed names.

**Later.** [Witnesses and generations](../generations.md) closed what was still open.
