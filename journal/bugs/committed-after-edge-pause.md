# A resumed edge's floors were committed twice

Found by an independent model-run test of the budget.

**Symptom.** One of two edges was paused for 17 s under 90 modules. After it resumed, `committed_dollars` showed 119 to 139% of the cap for up to 20 s. The bill stayed within the cap.

**Cause.** The ledger had moved the floors to the peer. The resumed edge still had their sessions, and committed them again.

**Fix.** The leader remembers what adoptions have released from each account. As far as the process commits that beyond its allowance, it counts once.

**What stays.** Allocation still counts both copies until the resumed edge frees its own, so under a tight cap the ceilings fall for that time.

**Test.** `TestCommittedSpendStaysWithinTheCapAfterAnEdgeResumes`.
