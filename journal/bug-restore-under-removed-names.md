# A restore under the names of removed ledgers never resumed

**Found by** an independent model-run test of the operator's tools. [An earlier fix](bug-outdated-file-readmits-ledger.md) had caused it.

**Symptom.** The ledgers were restored with a file from before their replacement. No other node took their settings. At new addresses, one removed name was enough if that ledger led.

**Cause.** The nodes ignore a removed ledger, and only the leader sent its settings to the nodes that could not reach it.

**Fix.** Until the resume, every restored ledger sends them. One current name is then enough, since the restored version readmits the others.

**Still open** as `restore-under-removed-names` if all names are removed ones. No fix keeps the revocation: the removed machines have their certificates, their data directories and the old file,
which is all that `steer restore` takes. So they can send every byte that the operator's restore sends, and a node that accepts one accepts the other.
A refusal in `steer restore` [was tried and undone](bug-restore-refuses-readded-ledger.md). Nothing is lost: the nodes keep their settings, and the restore can be repeated under other names.
Admitting a removed name whose certificate is newer than its removal was considered, and not built: a `steer init --renew` or a rotation with an outdated file would then undo the revocation.

**Tests.** `TestRestoreResumesThoughItsLeaderHasARemovedName`. `TestRestoreResumesThoughAllItsLedgersHaveRemovedNames` runs the restore, and replaces the expected failure that only read the list of removed names.
