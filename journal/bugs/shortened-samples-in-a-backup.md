# A backup whose samples.log was cut short looked whole

**Found by** a model-run test of backups. `steer audit verify` and `steer restore` accepted a backup whose `samples.log` was truncated or deleted. The restored ledger would then count new lines only once they exceeded its sums.

**Cause.** The file is a sequence of frames whose end may be an unfinished write, and a ledger without logs has none.

**Fix.** A backup records the file's size in `samples-size.pb`. A verification, a restore and a further backup compare it.

**Cost.** To restore without the samples, an operator deletes two files. Backups of earlier releases and data directories have no size.

**Test.** `TestShortenedLogSamplesOfABackupAreDamage`.
