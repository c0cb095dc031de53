# Ceilings rose sixfold with no ledger

An independent model-run test of the edges killed all ledgers and raised the PoPs' capacity. Another saw players without a gate moved to four times the price.

**Cause.** The guard asked only for fresh telemetry, and held the cost of a move by a ceiling that such a player ignores.

**Fix.** `Request.MayRaise` requires fresh telemetry, a confirmed budget and no freeze, and every path asks it. Without it, a player that takes no ceiling moves
to no costlier PoP, and the edge no longer cuts sessions only because their PoP is premium. The oracle checks each raise against the ledger's messages and the
freeze.

**Cost.** A cut during a ledger outage lasts until its end; `TestQualityHoldsWithoutTheLedger` still passes. Sockets get a renewal every 4 s meanwhile.

That includes the cut at the end of a budget window. `field/budget-partition` at 2,000 viewers has 2,704 kbit/s and 86.4% of the cap before this change (4c8c999), and
2,237 kbit/s and 74.2% with it. The ledger is lost 170 s before the window's end, and the grants' second steps hold most of that window's money, so its last 30 s
pay for about 700 kbit/s. Ceilings used to return to 2,300 kbit/s in the next window. They now stay below 810 for the remaining 130 s of the outage:
`ledger_outage_across_windows`. `TestQualityHoldsWithoutTheLedger` does not show that, since the ledger's model has no guard.

**Attempts.** Undoing the cut is a raise without the ledger, which the budget promise forbids. A further tier that reserves 0.6 of the ceilings for a long outage
makes the cut smaller: 2,265 kbit/s and 75.2% before the tier of short outages, and 2,466 kbit/s and 82.0% before the second steps. Neither was kept. Both
leave the second window below half of the earlier bitrate, and the latter takes money from the steps that viewers need when all edges are lost.

**Tests.** `TestCeilingNeitherRisesNorFallsWhileItMayNotRise`, `TestPlayerThatTakesNoCeilingMovesToNoCostlierPopWithoutALedger`,
`TestLossOfTheLedgerCutsNoSessionOnAPremiumPop`, `TestLedgerOutageAcrossWindowsKeepsTheBitrate`.
