# The reporter counted lines twice after failed saves

A model-run review suspected it, and a unit test showed it.

**Cause.** A reading was reported although its save had failed. A restart read the same lines from the outdated state, and after a reboot it reported them in a new epoch.

**Fix.** A failed save deletes the state file, so that a restart begins a new epoch at the log's end. If that fails too, the reports repeat the last saved reading.
Always repeating it would stop the meter on any full disk, and so keep departed players' floors reserved.

**Cost.** After such a restart, the ledger estimates the lines of the downtime.

**Test.** `TestFailedSaveLetsNoReportedLineCountAgain`.
