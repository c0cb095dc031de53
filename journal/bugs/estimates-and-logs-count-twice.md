# Logs and late readings counted beside the estimate that stood for them

**Found by** a model-run test of restores and first readings. One case was the known issue `restore_overcounts_spend`.

**Symptom.** A PoP that posted logs began to post its counter, or the ledgers were restored. The spend rose from 60% to over 100% of the cap, the committed spend to 131 to 138%, and no joiner was admitted.
The same happened after a reset that followed a gap, after a stall without its backlog, and when `log_delay` was set. Lines that arrived before `log_delay` counted beside their charges.
After a restore, a late or stuck counter counted again all that it had not shown.

The opposite error had the same cause. If logs took over from a counter within a window, or a counter from logs, only the higher of the two counted.

**Cause.** A window's bound was one number. It did not say for which PoP or time an estimate stood.

**Fix.** [Each PoP has its own bound, and the gaps of its counter](../pop-spend.md).

**Tests.** `TestChangeOfAPopsSourcesCountsEachByteOnce` (its first 14 cases all failed without the fixes), `TestReadingsAfterARestoreReplaceItsEstimate`, and `TestSpendCoversTheBillAndCountsEachByteOnce` (15 of 40 seeds).
On real processes the spend is 60% before and after a first reading, and 62% and 66% around a restore. All joiners play.

**Cost.** A declared PoP's entry in an open window has one more number and up to 16 gaps. In the window of a change of source, `steer spend` divides the logs by time, within the error of their sample.
