# `log_delay` discarded readings, and raised false findings

**Found by** independent model-run tests of the core and of the operator's tools. Their double counts have [their own entry](estimates-and-logs-count-twice.md).

**Symptom.** A PoP posted a true counter and a log that lacked a quarter of its lines. With its provider's `log_delay`, the bill was 110% of the cap, and `steer spend` had 83%.
After a restore, such a PoP's whole counter was added to its log. With a complete log, setting `log_delay` or starting an audience raised `meter_doubtful`.

**Cause.** The ledger dropped every reading of such a PoP. A resume took the change from the log to the counter for a restart from 0. The log's counter started without the lines that had arrived early, and its
first increment was compared with a use that had lasted a second.

**Fix.** A log is the meter only after 20 minutes without a reading of the counter. Otherwise the PoP counts with the higher of the two. A change of source is neither a restart nor doubtful.
An increment is compared with the players only once their use has lasted 8 s.

**Tests.** The cases with `log_delay` in `TestChangeOfAPopsSourcesCountsEachByteOnce`, and `TestCompleteLogUnderLogDelayIsNotDoubtful`. On real processes, the bill and `steer spend` are now both 93.5% of the cap.

**Cost.** If a log replaces a counter, the charges stand in for up to 20 more minutes, and are not refunded.
