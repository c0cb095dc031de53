# A controller that missed its removal from a shard was never ready

**Found by** an independent model-run test of replication, which paused the controller while the shard moved.

**Cause.** A leader sends nothing to a removed member, so the replica waited for a leader for ever.

**Fix.** A replica without a leader that is outside the placement probes its peers. If one has committed a later membership without it, it recovers again, copies that log, and retires.

**Failed attempt.** Only marking the replica as retired left its outdated log in place. Seed 117 of `TestRandomFaults` then moved the group back to its former members, two of which had
lost their disks, and they continued from that log. That was [a bug of its own](former-members-continue-old-log.md).

**Cost.** One field in `RecoveryAnswer`. The removed replica copies the records that it missed.

**Tests.** `internal/storage/replica/removal_test.go`.
