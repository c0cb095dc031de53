# An interrupted backup passed for a whole one

**Found by** a model-run test of the operator's tools. It killed `steer backup` after the audit log was copied. `steer audit verify` and `steer restore` accepted the directory, and the restored ledger counted $0.03 of $0.70 of new log lines.

**Cause.** The digest of the samples was written last, and a backup without one counted as that of an earlier release.

**Fix.** A backup first writes an empty digest, which both commands refuse, and replaces it last.

**Cost.** A backup that failed on one damaged group is refused too, until the operator deletes `samples-digest.pb`.

**Test.** `TestUnfinishedBackupIsRefused`.
