# Former members could continue a group from an outdated log

**Found by** seed 117 of `TestRandomFaults`, after another fix had changed its timing. It was not shown on real processes.

**How it showed.** A group moved from B, C and D to A, D and H, and B missed that. C and D then lost their disks, and the placement returned to B, C and D. All three answered each other, and
continued from B's log, although only one of the real voters had lost its disk.

**Cause.** A recovery from all voters guarded against an outdated set only by asking the desired members, which were that same set.

**Fix.** Such a recovery asks every node of the role, and waits until fewer than a quorum are silent. One of the real voters that has kept its disk has then answered.

**Failed attempt.** Waiting only if a voter had started empty costs less availability, but two old disks then did the same.

**Cost.** After a restart of a majority of a group, it also waits while a quorum's worth of other controllers is down: two with three replicas, three with five. Most groups then have a dead member
and wait anyway. That guess was [wrong](dead-non-members-stop-shard.md).

**A twin.** An independent model-run test of the operator's tools started three former hosts on old directories while the ledgers were paused. Their settings were as old as their
logs and lacked the new voters, so they awaited nobody. Until the ledgers confirm its settings, a controller now also awaits those of its deployment file. A file as old as the
disk still hides them. A file that lists a quorum's worth of removed controllers delays a recovery until the ledgers answer.

**Fixed later.** The same test [removed both silent voters](removal-of-a-leaderless-majority.md) of the waiting shard, and the old log continued. With the new voters left running, a
rolled-back controller [panicked](rolled-back-leader-panics.md). That fix replaced the wait for the file's controllers with one for the ledgers.

**Tests.** `TestFormerMembersOnOldOrEmptyDisksWaitForTheirSuccessors`, `TestFormerHostsWithOldSettingsWaitForTheControllersOfTheirFile`.
