# A restore counted less than the window had spent

**Found by** an independent model-run test of the operator's tools. Bills were 132% of the cap after a counter's restart, and 126% after a lost rise of the cap.
Closed windows lost a restarted counter's bytes.

**Cause.** The rebuild preferred the counters' bound even where they were no bound, and limited the spend to the cap that it knew.

**Fix.** The pop-agent marks its baselines with the time of a fall, which makes that interval a gap. Receipts say if a meter was stuck or had a hidden lag; the
counters are then ignored. The limit is the window's highest cap, and never below what a receipt or the counters show. A restarted counter's value is reported.

**Cost.** In those cases the outage's unused allowances are not refunded (90% of the cap spent, against 96%). One new field each in `MeterReading` and `Receipt`.

**Test.** `TestRestoreCountsTheWholeBill`, `TestRestoreCountsSpendAboveTheCurrentCap`.
