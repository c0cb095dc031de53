# Two checks passed without evidence

Found by an independent model-run reading of the tests' history.

**Symptom.** `steer check` passed a history that had only its run record. After a restore, the fuzzer excused every decision that the restored log lacked, whatever the backups held.

**Fix.** `steer check` and the runs on real processes fail unless the history has batches, decisions, audit records, adverts and bills. The fuzzer replays the disks from which the backups
were taken, and excuses only later decisions.

**Tests.** `TestCheckOfAHistoryWithoutRecordsFails`, and the planted bug "restore takes the shortest backup".
