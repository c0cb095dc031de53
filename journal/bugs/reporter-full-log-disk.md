# The reporter's meter looked current while the log's disk was full

A model-run review suspected it. With nginx's log on a full tmpfs, nginx served on and discarded its lines. The reporter sent the same counter with new times, and went on in the same epoch.

**Cause.** A log that does not grow looks like an idle PoP. In that run the ledger marked the meter as doubtful by itself, but it can do so only while players report.

**Fix.** While under 1 MiB of that disk is free, reports have no reading. The meter then continues in a new epoch, so the ledger estimates the gap.

**The state's directory.** The review also suspected that a read-only or full one gives a frozen reading that looks current. It does not. A full one stops nothing, [though it stopped a restart](restart-on-full-disk.md), and a read-only one
[repeats the last saved reading](reporter-failed-save.md) with its old time, which is a stopped meter to the ledger.

**Not covered.** A log on a file system that has become read-only: a container's mount of a healthy log looks the same to the reporter. The ledger sees a stuck counter then.

**Cost.** Five `statfs` calls a second. `steer spend` lacks the discarded lines, as before.

**Tests.** `TestFullLogDiskStopsTheMeterAndStartsANewEpoch`, `TestReadingThatCannotBeSavedKeepsItsTime`.
