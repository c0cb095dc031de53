# A simulated fault gave players a bucket that they did not have

Found by `steer fuzz`, in seed 16087 of 25,000.

**Symptom.** The ledger released 241 floors at the retry rate from an edge that had reserved the lowest rung for each. Nothing was left for that edge's other sessions.

**Cause.** The fault simulation. `withholdMeasurements` cleared `NoBucket` with the measurements' flags. The issuer charged these players as ones with a bucket, and the adopter saw them after the fault, without one.
A real edge sets that flag by the endpoint, for every packed report, so the loss of measurements cannot clear it.

**Fix.** The fault keeps the flag. It withholds the same measurements at the same times, and no check has changed.

**Test.** The seed is in `failedPlans`.
