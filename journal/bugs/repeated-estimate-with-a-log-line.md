# A repeated estimate made a late log line fresh

An independent model-run review found that the oracle counted each repeat of a throughput estimate as a measurement. Once it dated an estimate by its
first poll, 8 pinned seeds failed: edges dated events up to 2 s after their newest measurement.

**Cause.** A report that merged a log line with a repeated estimate took the poll's time for that of its newest part. A poll without an estimate, such
as a gate's renewal, also made the next repeat look like a change.

**Fix.** That part has the time at which the estimate changed, and a poll without an estimate leaves that time alone.

**Cost.** A cohort with only late logs and unchanged estimates is held sooner. That was not measured.

**Tests.** `TestOnlyAChangedEstimateIsNewerThanALateLogLine`, `TestPollWithoutAnEstimateMakesNoRepeatedEstimateNew`, and the seeds 15, 4531, 11258 and 200343.

The oracle now dates an estimate by its first arrival at each edge. A rule across all edges found the second cause, but has run on only about 175 plans.
