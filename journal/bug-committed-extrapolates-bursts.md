# Bursts of segments raise the committed spend above the cap (open)

**Found by** an independent model-run test of the budget, in a run without a fault.

**Symptom.** An hourly cap paid 60 floors, and 53 modules played, with a `peak_ratio` of 1 and exact meters. In 3 to 11% of the samples, `committed_dollars` exceeded the cap, by up to 1.1%. The bill stayed within it.

**Cause.** `measureUsage` compares the last 4 s of the meters with the charges. An excess in five successive rounds becomes `unchargedRate`, which is committed for the rest of the window at once,
while the edges still hold allowances for the whole cap. Segments arrive in bursts, and the comparison has no tolerance for those at a `peak_ratio` of 1.
In a traced build on real processes, each round above the cap had an uncharged rate that covered its excess.

**No fix has been tried.** A tolerance would also hide that much spend of players that reach no edge.

**Test.** `TestCommittedSpendStaysWithinTheCapUnderBurstsOfSegments`, as `committed_extrapolates_bursts`. It reaches 100.15%. The ledger's model shows the excess only with staggered joins and instant downloads.
