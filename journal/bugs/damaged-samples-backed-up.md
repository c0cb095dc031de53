# A backup silently dropped a damaged samples.log

**Found by** a model-run test of backups. One bit of a running ledger's `samples.log` changed. `steer audit verify` and `steer backup` exited with 0, and after a restore `steer spend` counted $0.04 of $0.90 of newly confirmed lines.

**Cause.** The backup took any invalid frame for a write in progress, and nothing else read the file before the next start. The restored sums then exceeded the samples.
A list of all files showed more of the kind: `verify` skipped `history/`, `minutes/`, `unconfirmed-settings.pb`, `peers.pb` and `clocks.pb`; a backup left out a damaged identity or settings file without a word; and a running node checked only its Raft and audit logs.

**Fix.** `durable.SplitFrames` tells damage from an unfinished last write: after damage a valid frame follows, or the frame is complete. `verify`, `backup` and `restore` fail on damage, and the first two read every file.
A running ledger checks `samples.log`, `history/` and `minutes/`. A starting one keeps the valid frames behind the damage, so different damage on all replicas loses nothing.
`durable.FileSet` writes the small files, and rewrites one that is damaged or whose write failed. That also stores a freeze that met a full disk.

**Not covered.** A `samples.log` that is cut short or deleted while no node runs looks whole. A started ledger refills it from its peers, and a backup [now has its digest](shortened-samples-in-a-backup.md).
The state files of `steer gate` and `steer pop-reporter` are JSON without a checksum, and the playlist standby's is checked only at its start. No node or backup has them.

**Cost.** A ledger reads at most 10 MB/s of samples and 2 MB/s of minutes, from the page cache if they are there. A backup reads `minutes/`, up to 8 GB.

**Tests.** `TestDamageOfAnyFileFailsVerifyAndBackup`, `TestRestoreRefusesDamagedLogSamplesBeforeItWrites`, `TestEachFlippedBitIsDamageAndCostsOneFrame`, `TestDamagedSamplesOfEveryLedgerAreRepaired`,
`TestRunningNodesRepairTheirSmallFiles`, `TestFreezeIsStoredOnceAFullDiskHasSpace`, `TestRunningLedgerRewritesDamagedHistoryFiles`, `TestDamagedMinuteIsNeededAgainWithoutAnExport`.
