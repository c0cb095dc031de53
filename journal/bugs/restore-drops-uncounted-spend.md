# A restore dropped spend that is on no counter

**Found by** a model-run test of restores (a retired PoP). Reading the same code gave the two other cases, which tests in virtual time then showed.

**Symptom.** A PoP without readings was retired, and the ledgers were restored in the same window. `spent_dollars` fell from 2.14 to 0.44, and the bill reached 113 to 125% of the cap.
The spend also fell below the bill if a counter had stuck and then continued without its backlog, between the backup and the restore.
Without any restore, a retirement refunded the credit of an unreachable edge that the retired PoP may have served.

**Cause.** A resume takes the lower of the receipt's bound and the counters'. The latter took a retired PoP for one that had never served, and the counters between two baselines for complete.

**Fix.** A retired PoP counts as in service until its last grants have ended. The settings already date its retirement. A receipt states the spend that no counter will show (`uncounted_micros`),
and the counters' bound includes that, or the backup's figure if that is newer.

**Tests.** "restore after a retirement" and "restore after a stall without its backlog" in `TestChangeOfAPopsSourcesCountsEachByteOnce`, and `TestRetirementRefundsNoCreditThatAPopWithoutReadingsMayHaveServed`.
On real processes, the bill is now 80% of the cap.

**Cost.** If the edges have restarted too, a PoP without readings that was retired in this window counts at twice its capacity, as a drained one does.
