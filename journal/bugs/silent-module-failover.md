# The meter of the PoP that a silent module had left refunded it

**Found by** a model-run review of the [fix for passive players](passive-failover-refund.md).

**Cause.** Only sessions with a pathway without a gate counted as able to fail over unreported. A module does so too, to a self-run gate, or by a move whose echo no edge gets.

**Fix.** Every session that does not report counts, and so does every expired floor.

**Cost.** With 2,000 viewers, one run each, together with the two other fixes of the meters: `field/steady` spends 94.7% of the cap, not 95.0%, and `field/provider-outage`
94.3%, not 94.7%. The mean bitrates differ by under 0.2%.

**Test.** `TestSilentModulesThatFailOverToALateMeterStayCharged`.
