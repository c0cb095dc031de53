# A second, costlier PoP without a gate was accepted unpaid

**Found by** an independent model-run test of [the fix for a first such PoP](appended-ungated-pop.md), on real processes with emulated DASH players.

**Symptom.** A standard PoP at twice the price was added under 100 players. When their own PoP failed, they took the new one unasked, and the bill was 105 to 108% of the cap.

**Cause.** `sumExposedRate` skipped each region that already had a standard PoP without a gate, and the edges did not report the sessions whose floors already covered a manifest.

**Fix.** The edges report those too. The check prices them at the difference between the new PoP and the region's earlier ones.

**Cost.** Such a PoP cannot be added under a large audience without a higher cap, nor while an edge of its region is down. A session on a premium PoP without a gate counts although its floor may stay.

**Test.** `TestCostlierUngatedPopNeedsACapThatPaysForThePresentManifests`.
