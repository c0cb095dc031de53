# A restore took a former host's log for a backup of its shard

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** The backups had no replica of one shard, but a controller that it had left. `steer restore` succeeded, and the shard lost the decisions between its move and the backup.

**Cause.** A controller keeps the log of a shard that it has left, and a backup did not say which logs those are.

**Fix.** A backup has the node's settings. A shard of which only former hosts have a log counts as missing, so the restore asks for another backup. `--allow-missing-shards` uses that log.

**Rejected.** Leaving such logs out of a backup: one can be the last copy, and during a move it is current.

**Cost.** One more file in a backup. Those of earlier releases lack it, and are not checked.

**Test.** `TestBackupOfAFormerHostDoesNotCoverTheShard`.
