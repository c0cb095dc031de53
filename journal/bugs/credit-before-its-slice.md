# A shard with an early clock sold credit for the time before its slice

**Found by** fuzz seed 575. The controllers and one edge shared a clock that was 22 s behind.

**Cause.** A schedule's first step has no start, so the shard sold it for seconds before the ledger had issued the slice. The edge spent that credit beside the credit for the true time.

**Fix.** A shard sells no credit while its clock is before its slice's round, by more than the clocks may differ.

**Cost.** Such a shard's edges step down, or buy elsewhere, until its clock is right.

**Test.** `TestLeaderWithAnEarlierClockSellsNoSecondBeforeItsSlice`.
