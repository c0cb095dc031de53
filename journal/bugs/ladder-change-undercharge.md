# A raised rung was charged as the one below it

Found by an independent model-run test of the budget.

**Symptom.** After 4,500 kbit/s became 4,600, sessions with that top were charged for 3,100: 105% of the cap.

**Cause.** Charges looked up the old bitrate with `FindRung`, which rounds down.

**Fix.** Charges and the cost factor round up. Limits, credits and releases still round down. The same run now bills 93%.

**Cost.** If a rung is lowered, its sessions are charged for the next one until they end. Not measured.

**Test.** `TestFloorOfASilentSessionFollowsTheCostsThatItCanReach`.
