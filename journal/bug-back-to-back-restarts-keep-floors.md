# Back-to-back restarts of all edges keep copies of floors (open)

**Found by** an independent model-run test of the fix in [the journal of repeated restarts](bug-committed-after-repeated-restarts.md).

**Symptom.** An hourly cap paid 60 floors, and 45 modules played. Three edges got SIGTERM 1 s apart, three times, with 2 s between the rounds. After 330 s, 2 of 8 joiners played,
while `committed_dollars` showed 85 to 93% of the cap. After one round, all 8 played. The bill stayed within the cap.

**Test.** `TestBackToBackRestartsOfAllEdgesLeaveOneFloorForEachSession`, as `back_to_back_restarts_keep_floors`.
