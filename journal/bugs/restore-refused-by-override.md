# An override in a backup blocked its restore

Found by an independent model-run test of the operator's tools.

**Symptom.** A backup held a pin that was undone later. After a region without the pinned provider was appended, `steer restore` refused the backup, and no ledger ran that could undo the pin.

**Cause.** The restored version has the backup's overrides and the file's appended entries, and no version may leave a cohort without a PoP.

**Fix.** The restore ends such an override, and lists that among its changes. It has no other cost.

**Test.** `TestRestoreEndsAnOverrideThatLeavesANewCohortNoPop`.
