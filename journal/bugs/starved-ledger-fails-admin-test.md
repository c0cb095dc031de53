# `TestRunningCluster` fails if its nodes get no CPU

**Found by** model-run tests at idle priority on a saturated machine. One of four runs at that priority failed again.

**Symptom.** `steer settings apply` answered "nothing was changed, because this ledger does not lead".

**Cause.** The logs show two elections of the ledger within 3 s, and no injected fault. A change that reaches a ledger during an election is refused with that message, and the command never repeats a change.
The test expects each change to succeed, so it needs a cluster whose heartbeats arrive in time.

**Not changed.** The refusal is correct, and a retry in the test would hide real losses of the leader. The manual lists the test among those that need free cores.
