# Small segments counted as missing bytes of a periodic meter (open)

**Found by** an independent model-run test of [an earlier fix](counter-lag-during-gap.md) on real processes.

**Symptom.** With exact readings every 60 s, and segments of 30% of their nominal size for 150 s, a window of 600 s billed 83% of a binding cap. It had billed 96% before that fix.

**Cause.** Each increment below the reported use was a shortfall, which only a backlog took back. Small segments leave no backlog.

**Failed attempt** (66b4be94). The next increment of the meter's usual length refunded such a shortfall. The window then billed 92%. But a counter that loses 70% of a period's bytes gives the same readings,
and the edges report nominal bitrates in both cases. Its missing bytes were refunded too, so the bill could exceed the cap. That is worse, so the change is undone.

**Not tried.** The players' byte counts in the edges' requests would tell the two apart.

**Tests.** `TestSmallSegmentsAreNoShortfallOfAPeriodicMeter` is the expected failure of `small_segments_as_shortfall`. `TestPeriodicCounterThatSticksBetweenTwoReadingsRefundsNothing` failed with the attempt.
