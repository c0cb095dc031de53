# A costlier gated PoP commits more than the cap (open)

**Found by** an independent model-run test of the check of raised floors. With standard players under a full cap, a new gated PoP at twice the price took `committed_dollars` from 98% to 140%.
When the old PoP then failed, all 40 viewers stayed on it. No bill exceeded the cap.

**Cause.** Such a player's floor has the highest standard price of its region. `sumExposedRate` checks only the PoPs without a gate. No fix has been tried.

**Test.** `TestCostlierGatedPopIsCheckedAgainstTheCap` is the expected failure. It shows the missing check, not the failover.
