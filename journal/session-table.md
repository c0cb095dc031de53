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

## Leases

The benchmark has few cohorts, so it hid a second source of misses. Under `steer bench` with 8,000 cohorts, about a fifth of an edge's
time was the dispatcher's first read of a lease's paths, ceilings and tactics. The figures are CPU-seconds in 16 s of two edges with
500,000 viewers each, from three pairs of runs. The two runs of a pair were simultaneous, on a busy machine.

| Attempt | Function | Before | After | Kept |
|---|---|---|---|---|
| Prefetch the leases of 32 reports, one level of pointers at a time | `HandleReports` | 4.00, 4.26, 4.51 | 3.17, 3.71, 3.87 | yes |
| A pointer receiver for the census's `AddTo`, against a suspected store-forwarding stall | `sweepSessions` | 0.96, 0.65, 0.46 | 0.38, 0.75, 0.53 | no: within the noise |

With the prefetch, the edges' total fell from 0.47, 0.46 and 0.53 cores to 0.44, 0.44 and 0.49.
