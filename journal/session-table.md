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

## Copies, the sweep and huge pages

A profile by line of `steer sim` with 1 million viewers showed the sweep's count for the status at 16% of the edge's logic, and copies of
just-written structs at 7%. Each change below left the simulator's report byte-identical. The table has the edges' whole CPU time per report under
`steer bench`, with 1 million viewers on 2 edges for 40 s. The variants ran side by side on an idle machine, on 4 cores each, in rotation. A sixth
round is left out, because the host withheld the processors and a third of the reports failed.

| Variant, each on top of the previous | ns per report, five rounds | Mean | Simulator, relative to the plant | Kept |
|---|---|---|---|---|
| Before | 1,075, 1,017, 983, 947, 1,032 | 1,011 | 1.02 | |
| The census fills its struct in place | 1,051, 1,019, 999, 918, 1,017 | 1,001 | 1.00 | yes, though within the noise |
| The directive, request and event are filled in place | 1,028, 980, 877, 929, 974 | 958 | 0.93 | yes |
| Sessions and index in huge pages, by `madvise` | 990, 977, 939, 908, 982 | 959 | 0.92 | no |
| The sweep prefetches the cohorts' counters | 1,030, 970, 961, 932, 957 | 970 | 0.88 | no |

I blamed the sweep's time on a stalled copy and then on the sessions' cache misses; prefetching those gained nothing. The annotated code put 69% on the
cohort's counter, but prefetching that gained only in the simulator. What remains is flat: the three largest functions, the count and the two
prefetches, have 7% to 8% of a real edge's time each, and the kernel has a fifth. **The gap to the roofline is still over ten times.** Closing it would need
leases in one flat array and a dispatcher that works on columns, which was not tried.

## One request per report

Packed reports did not use the fast path, which took only GET. With a short POST on it, `steer bench --viewers 40000 --duration 40s --unbatched` cost the
edges 106, 99 and 109 µs per report, against 178, 169 and 178, in alternating runs on 12 idle cores. These include the edges' fixed costs. Go's client
writes the header separately unless the body is a `bytes.Reader`, which would send the connection to net/http, so short bodies are packed in advance.
