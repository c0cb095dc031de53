# Past bytes and windows were valued with present settings

**Found by** an independent model-run test of the budget. A price cut with a late meter gave 106% of the cap. A restart repriced the logs of closed windows, and a
change after a scheduled cap raised a false `cap_exceeded`.

**Cause.** The ledger knew only the current prices and the trimmed schedule.

**Fix.** It derives the earlier prices and caps from the retained settings (`termsHistory`). A bound takes an interval's highest price, and `steer spend` divides it
by time. The charges of an edge that missed a rise are raised. A restore takes the higher price for the time whose settings were lost. The fuzzer also found that a
cut left the credits of adopted grants too high; they now fall with it.

**Cost.** No format change. A snapshot's load decodes the deployments of the last 50 h. After 64 changes of the deployment, a restarted ledger has only the oldest
retained price. Late log lines of an open window were [fixed later](late-log-price.md).

**Test.** `TestLateReadingsKeepThePriceOfTheirTime`, `TestChargesOfAnEdgeThatMissedAPriceRiseAreRaised`, `TestLogsOfAClosedWindowKeepItsPrice`,
`TestClosedWindowKeepsItsScheduledCap`, fuzz seed 9.
