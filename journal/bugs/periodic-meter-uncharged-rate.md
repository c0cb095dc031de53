# A periodic meter made charged bytes look uncharged

**Found by** an independent model-run test on real processes.

**Symptom.** With a reading every 180 s, `committed_dollars` was 112% of the cap. The ledger's model showed 122% with one every 140 s.

**Cause.** A reading across a window's start makes the charges of its period final, and drops them. The same round then compared the reading with the charges that were left,
found none, and reserved the metered rate a second time as uncharged spend.

**Fix.** The comparison includes the charges that were made final.

**Test.** `TestCommittedSpendStaysWithinTheCapBehindAPeriodicMeter`.
