# steer audit replay --until omitted records

**Found by** a model's reading of the code, and then shown by the test below.

**Cause.** The replay stopped at the first record after `--until`. Times step back when a leader's clock was ahead of its successor's, so records within the range
could follow, and the command still exited with 0.

**Fix.** It first finds the last record within the range, and filters each record. Times never fall within a term, so the search reads only the first block of most
later segments.

**Cost.** One block in 32 of the log after `--until` is read; not measured.

**Test.** `TestReplayRangeHasEveryEntryThoughLeadersClocksDiffer`.
