# After a prune, a restarted shard waited for former hosts that ran

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Controllers were added, the audit logs were pruned, and all controllers restarted. A shard never got a leader, although every node ran on its own disk.

**Cause.** A former host's log ends among the pruned records, so its hash cannot be checked, and the recovery discarded its answer. It then took that host for silent.

**Fix.** Such an answer is still neither copied nor counted as a voter's, but it ends the wait for a former host: that host knows of no later move.

**Test.** `TestRestartedGroupRecoversThoughItHasPrunedTheRecordsOfItsFormerMembers`.
