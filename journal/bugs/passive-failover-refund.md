# The meter of the PoP that passive players had left refunded them

**Found by** an independent model-run test of the budget. The bill was 101 to 102% of the cap when they failed over to a CDN with a late meter.

**Cause.** A session is charged on its last known PoP, and that PoP's meter replaced the charge.

**Fix.** Edges report the floors of the silent sessions that have a pathway without a gate. What their PoP's meter does not show of those stays counted until the
region's other standard PoPs are metered.

**Failed attempts.** Counting every silent session cost 2.5% of the cap beside one dead PoP, for viewers who had left. It was
[adopted later](silent-module-failover.md) all the same. A minimum per second lost up to a fifth to noise, so remainders carry over. A first version skipped constant
readings, and still billed 101.6%.

**Cost.** See [the costs of all these fixes](../meter-costs.md). New fields in `AllowanceRequest` and `PopMeter`.

**Test.** `TestPassivePlayersThatFailOverToALateMeterStayCharged`.
