# Restarts of all edges add up in the committed spend (open)

**Found by** an independent model-run test of the budget's fixes.

**Symptom.** An hourly cap paid 100 floors, and 70 modules played. Both edges restarted gracefully every 70 s. `committed_dollars` was 106, 200, 280 and 350% of the cap after four restarts.
After one restart under 40 viewers, only 47 to 69 of 75 played. The bill stayed within the cap, and rolling restarts refused nobody. In another test, with gated stock and passive players, joiners waited from the sixth single restart on.

**Suspected cause,** from reading: `computeOverlap` subtracts the adopted floors only of running processes, so each stopped one leaves a copy. No fix has been tried.

**Test.** `TestCommittedSpendStaysWithinTheCapAfterRepeatedRestarts` reaches only 102%, and 32 of 36 variants of it stay within the cap. So the ledger's model lacks a part of the cause.
