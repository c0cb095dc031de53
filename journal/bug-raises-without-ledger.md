# Ceilings rose sixfold with no ledger

An independent model-run test of the edges killed all ledgers and raised the PoPs' capacity. Another saw players without a gate moved to four times the price.

**Cause.** The guard asked only for fresh telemetry, and held the cost of a move by a ceiling that such a player ignores.

**Fix.** `Request.MayRaise` requires fresh telemetry, a confirmed budget and no freeze, and every path asks it. Without it, a player that takes no ceiling moves
to no costlier PoP, and the edge no longer cuts sessions only because their PoP is premium. The oracle checks each raise against the ledger's messages and the
freeze.

**Cost.** A cut during a ledger outage lasts until its end; `TestQualityHoldsWithoutTheLedger` still passes. Sockets get a renewal every 4 s meanwhile.

That includes the cut at the end of a budget window. In `field/budget-partition` at 4,000 viewers, another model-run test measured 2,303 kbit/s and 75% of the cap
after this change, and 2,759 kbit/s and 87% on a8c4d8d.

**Tests.** `TestCeilingNeitherRisesNorFallsWhileItMayNotRise`, `TestPlayerThatTakesNoCeilingMovesToNoCostlierPopWithoutALedger`,
`TestLossOfTheLedgerCutsNoSessionOnAPremiumPop`.
