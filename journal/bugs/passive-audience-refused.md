# Passive players did not count as audience

Found by an independent model-run test of the budget.

**Symptom.** The first passive joiners got the top manifest whatever `expected_viewers` was, and the rest were refused.

**Cause.** A session left the audience when it stopped reporting.

**Fix.** Passive sessions that can download without a gate count for the choice of manifests until their floors expire. Pacing and the meter's checks still count only those that report.

**Cost.** One field of the request.

**Test.** `TestSilentPassivePlayersCountAsAudience`.
