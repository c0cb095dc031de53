# An outdated deployment file readmitted a removed ledger

**Found by** a model's reading of [an earlier fix](stale-node-after-ledger-migration.md), and then shown by the test below.

**Symptom.** An edge restarted while a majority of the ledgers was down. Its file still listed a removed ledger, from which it installed a settings version.

**Cause.** Such a node takes settings from its file's ledgers. It could not tell a ledger that was added after its stored settings from one that was removed before them.

**Fix.** Each version has the names of the last 1,024 removed ledgers, and the node excludes those.

**Rejected.** Requiring a majority of the file's ledgers: after a migration, an outdated file lists only removed ones.

**Cost.** One field in the settings. Removals by an earlier release are not listed. A node with an empty directory has only its file. A node that missed both the return of
a removed name and the replacement of all ledgers that it knows waits until another ledger leads, or needs an empty directory.

**A regression.** An independent model-run test of the operator's tools restored under the names of removed ledgers, and no node followed. A refusal in `steer restore` was
[undone](restore-refuses-readded-ledger.md). A backup cannot know the later changes, and a node cannot tell that restore from the removed ledger itself. It logs the name at its start:
`restore-under-removed-names`.

**Test.** `TestOutdatedFileDoesNotReadmitARemovedLedger`.
