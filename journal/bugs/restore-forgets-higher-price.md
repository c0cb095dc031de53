# A restore forgot a price that only lost versions had

**Found by** an independent model-run test of the operator's tools. Bills were 118 to 124% of the cap, in 3 runs of 3.

**Symptom.** After the backup, prices rose fourfold, and were cut again within the open window. The restored ledger counted the window's bytes at the low price, and granted the difference again.

**Cause.** The lost interval was priced at the higher of the backup's and the recovered price. The counters' bound was then too low, and overrode the correct receipts.

**Fix.** Each version lists the prices that were replaced in the last 50 h. The rebuild prices no byte below those.

**Rejected.** Ignoring the counters after a cut: the cap would hold, but `steer spend` would stay too low.

**Cost.** At most 16 price lists in a version; older ones are merged by their maximum. Changes that an earlier release made are not listed. Log lines that arrive after the resume still get the
backup's or the recovered price.

**Tests.** `TestRestoreCountsAPriceThatOnlyLostVersionsHad`, `TestManyChangesOfPriceKeepTheHighestFormerOne`.
