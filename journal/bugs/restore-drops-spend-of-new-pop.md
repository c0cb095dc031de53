# A restore dropped the closed windows of a PoP that the backup had no reading of

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** A PoP was appended after a backup, and served 944 MB. After the restore, `steer spend` showed none of them. The cap was not affected.

**Cause.** Without a reading in the log, the rebuild started at the pop-agent's reading from the start of the current window.

**Fix.** A pop-agent also stores and sends each PoP's first reading.

**Cost.** One more reading for each PoP in `meters.pb` and in each message. The bytes before a PoP's second reading are still lost, and so are the closed windows if its pop-agents have lost their disks too.

**Test.** `TestRestoreOfABackupWithoutReadingsReportsTheClosedWindows`.
