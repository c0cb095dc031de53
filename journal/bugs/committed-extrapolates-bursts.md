# Bursts of segments raised the committed spend above the cap

**Found by** an independent model-run test of the budget, in a run without a fault.

**Symptom.** An hourly cap paid 60 floors, and 53 modules played, with a `peak_ratio` of 1 and exact meters. In 3 to 11% of the samples, `committed_dollars` exceeded the cap, by up to 1.1%. The bill stayed within it.

**Cause.** `measureUsage` compares the last 4 s of the meters with the charges. An excess in five successive rounds becomes `unchargedRate`, which is committed for the rest of the window at once,
while the edges still hold allowances for the whole cap. Segments arrive in bursts, and the comparison has no tolerance for those at a `peak_ratio` of 1.
In a traced build on real processes, each round above the cap had an uncharged rate that covered its excess.

**Fix.** The figure omits the part of that rate which has not lasted for the length of a token bucket, 8 s by default. Allocation still reserves all of it at once.
In the ledger's model, 5 of 16 audiences had exceeded the cap, by up to 0.15%, and none does now. The run on real processes was not repeated.

**Rejected.** A tolerance in the comparison would also hide that much spend of players that reach no edge.

**Cost.** The figure shows a real excess that much later. The forecast and `cap_exceeded` do not wait.

**Tests.** `TestCommittedSpendStaysWithinTheCapUnderBurstsOfSegments`, and for the other direction `TestCommittedSpendIncludesALastingExcess`.
