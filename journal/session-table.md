# The edge's session table

## Problem

An edge looks up one of up to millions of 96-byte sessions for each report, in random order. That is three cache misses
(index, and two lines of the session), which is more than the rest of the report costs.

## Attempts

`BenchmarkHandleReports`: a million sessions, batches of 1,024, the whole report path. Three runs each, on a machine that
was about half loaded.

| Attempt | ns per report |
|---|---|
| Open-addressing index; prefetch the home entry and the start of its session, 32 reports at a time | 608-626 |
| Follow the probe sequence in the prefetch, and load both cache lines of the session | 344-368 |
| The same, 64 reports at a time | 388-482; kept 32 |

The first prefetch looked right and did about half the job: at a load factor of 0.5 a quarter of the sessions are not at
their home entry, and the wallet's and dispatcher's fields lie in the second cache line. Go has no prefetch intrinsic, so
the loads are real ones whose sum is stored. Go's own map was not used because a look-up cannot be split into stages.
