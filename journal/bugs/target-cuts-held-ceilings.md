# A PoP's target cut the ceilings of a cohort without fresh data by several rungs

**Found by** a model-written load of 2,000 players with random faults, in 2 of 7 seeds.

**Symptom.** A cohort had sent no measurement for 25 s. When its PoP became slow, one push took a session from 7800 to 730 kbit/s. In the other seed, three replies took one from 3000 to 365.

**Cause.** A PoP's target applied to all its sessions, whether it came from the plan for the region's other cohorts or from the PoP's congestion. Those of the stale cohort could follow it only downward.

**Fix.** An edge notes a session's ceiling when its cohort becomes stale, and no target takes it more than one rung below that. The rung for blocked failovers no longer adds to the target's cut.
A session that brings a peer's grant with `ForbidsRaise` may have lost its rung there, so it keeps its ceiling.

**Rejected.** One rung for each directive. That passes the load's checker, and still reaches the lowest rung in 14 s.

**Cost.** A congested PoP sheds less load from stale cohorts. Their players lower their own bitrate, or are cut when they report a short buffer.

**Test.** `TestTargetLowersACeilingByOneRungUntilItsCohortHasFreshData`.
