# A new region waited for two removed hosts

**Found by** an independent model-run test of the operator's tools. [An earlier fix](outdated-voter-continues-old-log.md) had caused it.

**Symptom.** A region was added while controller-3 was dead. Its replacement never started, and was replaced in turn. The new shard waited for both, and their removals for that shard.

**Cause.** A shard without entries ignored fewer than a quorum of removed hosts, since a quorum of them may hold its log. These two had replaced each other, and were never a quorum.

**Fix.** The settings list the hosts that all placements of an incomplete move share. If those are a majority of each, a shard without entries waits for no removed host.

**Rejected.** Ignoring removed hosts in any case: the shard would start anew after its majority had moved to them, if the others returned on the disks of `steer bootstrap`.

**Cost.** One field in the settings.

**Tests.** `TestRegionStartsThoughTheFirstReplacementOfADeadControllerNeverDoes`, `TestFormerHostsOnBootstrapDisksWaitForRemovedVoters`.
