# A restore was refused if a ledger's name had been used again

**Found by** an independent model-run test of the operator's tools. [An earlier fix](outdated-file-readmits-ledger.md) had caused it.

**Symptom.** ledger-4 replaced ledger-3, a backup was taken, and ledger-3 replaced ledger-4. `steer restore` with the current file then failed with `ledger ledger-3 was removed`.

**Cause.** `BuildRestored` checked the names against the backup's settings, which cannot show a later addition.

**Fix.** The check is deleted.

**Rejected.** Refusing only if the backup lists every ledger of the file as removed. That refuses a valid restore after a migration of all ledgers and back.

**Cost.** A restore [under only removed names](restore-under-removed-names.md) is accepted again, and no node follows it: `restore-under-removed-names` now applies to a backup of any age.

**Test.** `TestRestoreAcceptsALedgerThatItsBackupListsAsRemoved` replaces the test that required a refusal for the same inputs.
