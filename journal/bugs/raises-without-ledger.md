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

The tier before the second steps was then tried at four sizes. It moves money from a short outage to a long one, and the ledger cannot know which is coming.
`TestHazard32RestoreSpendsNoMoneyTwice` has an outage of 24 s, and requires 90% of the bitrate. Only 0.4 passes it, barely and for little gain, so none was kept.

| Share of the ceilings | kbit/s in the long outage's second window, of about 3,650 | Lowest bitrate with the short outage, in two cases |
|---|---|---|
| None | 1,017 | 98%, 91% |
| 0.4 | 1,237 | 94%, 91% |
| 0.5 | 1,824 | 68%, 69% |
| 0.6 | 2,071 | 75%, 75% |
| 0.7 | 2,158 | Not run; the bitrate after the long outage missed its limit |

With 0.6, the loss of all edges 160 s before a window's end also left 36% of the bitrate in the worst 10 s, against 46%.

**Tests.** `TestCeilingNeitherRisesNorFallsWhileItMayNotRise`, `TestPlayerThatTakesNoCeilingMovesToNoCostlierPopWithoutALedger`,
`TestLossOfTheLedgerCutsNoSessionOnAPremiumPop`, `TestLedgerOutageAcrossWindowsKeepsTheBitrate`.
