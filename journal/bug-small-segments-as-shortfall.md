# Small segments counted as missing bytes of a periodic meter

**Found by** an independent model-run test of [an earlier fix](bug-counter-lag-during-gap.md) on real processes.

**Symptom.** With exact readings every 60 s, and segments of 30% of their nominal size for 150 s, a window of 600 s billed 83% of a binding cap. It had billed 96% before that fix.

**Cause.** Each increment below the reported use was a shortfall, which only a backlog took back. Small segments leave no backlog.

**Fix.** The shortfall of an increment of the meter's usual length is provisional. The next such increment refunds it. A repeated value under traffic, a gap or a reset makes it final.
The case on real processes now bills 92%, and that of the earlier fix 93%.

**Cost.** `counter_stall_within_period`: a counter that loses 70% of a period's bytes gives the readings of segments of 30% of their size, and the edges report nominal bitrates in both cases. The ledger cannot be right in both, and now assumes the correct meter.
Telling them apart needs the players' byte counts in the edges' requests, which was not tried.
A change of leader keeps one period's shortfall counted. So does an origin that publishes nothing for a whole period, since that looks like a stuck counter.

**Rejected on paper.** With no shortfall at all for a usual period, a counter that sticks for good would refund the period in which it stuck.

**Tests.** `TestSmallSegmentsAreNoShortfallOfAPeriodicMeter` counted 112% of the bill without the fix. For the other direction, `TestPeriodicCounterThatRepeatsAValueKeepsItsShortfall` and `TestSecondGapInTheReadingsIsNoPeriod`.
