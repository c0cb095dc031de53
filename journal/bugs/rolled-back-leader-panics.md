# A rolled-back leader panicked beside a voter that had kept running

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A shard's former hosts started on old disks while its later voters kept running. One exited with Raft's `panic: need non-empty snapshot`.
In simulations, the running voter could also stay a learner.

**Causes.**

1. The former hosts continued their old log, because neither their settings nor their deployment file named the later voters, and no ledger answered. Only one of the three voters had an old disk.
2. Their leader then added a voter of the other history. A Raft follower answers an append below its commit index with that index, without comparing the entries. The leader took an index
   beyond its own log as matched, and tried to send a snapshot that it did not have. After the loss of a majority's disks, this needs no other fault.

**Fix.** A controller's recovery that counts a recovering voter waits until a majority of the ledgers has confirmed its settings. That replaces the wait for the controllers of the deployment file.
An acknowledgement names the term of its entry. A leader ignores one that does not match its log, and tells the follower to recover again, which resolves the conflict as a restart would.

**Rejected.** Ignoring only acknowledgements beyond the leader's log. One of a shorter history would still count.

**Failed attempt.** At first the controller did not ask the ledgers for their versions. After a change of the settings it then waited up to 10 s for their next headers, and seeds 485 and 1136 of the fault simulation failed.

**Cost.** In a simulated restart of all controllers, a shard has a leader after 200 ms instead of 100 ms.
While a majority of the ledgers is down, a shard whose majority has restarted has no leader. Its edges use standard paths. A follower of an earlier release sends no term, and must be restarted to rejoin.

**Tests.** `TestFormerHostsWithOldSettingsAndOldFilesKeepTheLogOfRunningVoters`, `TestRunningVoterOfAnAbandonedHistoryRejoins`.
