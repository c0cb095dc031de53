# A retired PoP had to confirm the pop-agents' clocks

**Found by** an independent model-run test of the core. After the last reporting PoP was retired, an outage of 6 s stopped the ledger for good.

**Cause.** A pop-agent vouches for the ledger's clock without a report only if no PoP has to report, and retired ones counted.

**Fix.** They do not count. An edge that held an allowance before the outage is a witness too.

**Cost.** None.

**Test.** `TestRetiredPopsNeedNotConfirmTheClock`, `TestLedgerResumesAfterAnOutageWithoutPopReports`.
