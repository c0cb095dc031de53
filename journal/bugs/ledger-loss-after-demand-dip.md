# A loss of the ledger after a dip in demand cuts held ceilings

**Found by** a test that we wrote for [another cut](expired-target-cuts-premium.md). It is open, as `ledger_loss_after_demand_dip`.

**Symptom.** Nine sessions in ten ask for the lowest rung for 10 s, and the ledger stops as they recover. The tenth, on a premium PoP, then fall from 4500 to as low as 730 kbit/s, under a cap of about 1.8 times
everyone's top rung. With a cap of about 2.9 times, no dip of up to 25 s caused a cut.

**Cause.** An allowance has room for raises in its first 13 s, but its reserve for an outage pays only for the last reported demand and the spare floors. The edge raises ceilings for 5 s more, and its throttle then limits
all sessions to one spend rate, which takes most from the costliest.

**Failed attempt.** A last tier that gives each edge an even share of the free money for the whole outage passes the test. But a killed edge strands that share: with repeated kills, 93.3 to 94.9% of the cap was spent
where `TestRepeatedEdgeKillsDoNotStarveTheCeilings` requires 95%, and 86% where `TestUpgradeCarriesOverTheWindowsSpend` requires 90%.

**Not tried.** Limiting raises to the reserve for an outage, which would slow every recovery while the ledger runs.

**Test.** `TestLedgerLossAfterADipInDemandCostsAtMostOneRung`.
