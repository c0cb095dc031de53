# A backup whose samples.log was cut short looked whole

**Found by** a model-run test of backups. `steer audit verify` and `steer restore` accepted a backup whose `samples.log` was truncated or deleted. The restored ledger would then count new lines only once they exceeded its sums.

**Cause.** The file is a sequence of frames whose end may be an unfinished write, and a ledger without logs has none.

**Fix.** A backup records the file's SHA-256 in `samples-digest.pb`. A verification, a restore and a further backup compare it.
The first fix recorded only the size. A model-run test then zeroed half of the file, which passed for an unfinished write, and the restored ledger counted none of 1 GB of new lines.

**Cost.** To restore without the samples, an operator deletes two files. Backups of earlier releases and data directories have no digest.

**Test.** `TestShortenedLogSamplesOfABackupAreDamage`.
