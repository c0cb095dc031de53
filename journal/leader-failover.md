# A leader's death

## Problem

A controller leader's death at peak should leave no cohort without a decision for over 3 s, and add under 10% to the stalls of `herd`.
Two measurements of 5 seeds gave 6% and 12%, on a few dozen stalled viewer-seconds, and the test was then given an absolute slack that
allowed about 95%.

## Does the death add stalls?

One region with 1,112,000 viewers; stalled viewer-seconds in the 25 s after the PoP loses 85% of its capacity:

| Seed | No kill | Kill at -0.9 s | At 0.6 s | At 2.1 s |
|---|---|---|---|---|
| 1 | 37 | 31 | 20 | 27 |
| 2 | 42 | 32 | 44 | 42 |
| 3 | 453 | 326 | 223 | 449 |
| 4 | 49 | 93 | 76 | 59 |
| 5 | 35 | 40 | 32 | 35 |
| 6 | 51 | 33 | 53 | 65 |
| 7 | 32 | 39 | 29 | 29 |

The same viewers stall in each column: a few 3 to 6 s after the start, and a few after 14 s and after 18 to 22 s. Seed 3 overloads the PoPs
that the viewers move to. The number of viewers left on the PoP after 4 to 6 s differs by at most 7%, in both directions. The edges evacuate
on the pop-agent's signal, and do not wait for a lease.

## The test

The wrong guess was that more viewers would remove the noise. A pair of runs differs by about as much with 1,112,000 viewers as with
200,000, because the differences come from the feedback between moves and load, not from counting. Seeds are the cheaper way to a sample.

| Design | Verdict |
|---|---|
| 5 seeds of 100,000 viewers | A standard error of about 16%: it cannot decide. |
| A fixed number of seeds, and a limit on the mean | Passes by luck if a planner change raises the variance. |
| Add 200 seeds at a time, until the limit is 2.3 standard errors from the ratio of the means; fail after 2,000 | Kept, with 2.6: on heavy-tailed synthetic pairs, 2.3 passed a true factor of 1.1 in 6.8% of the trials. |

The test counts only the incident's region and its first 35 s, so the stalls of other regions and times do not dilute an effect. The design was fixed
before its first run, which gave a factor of 0.945 with a standard error of 0.025, after 200 seeds and 76 CPU-minutes. That is too slow for CI, which
checks the gap and the promises on 5 of these seeds.

## The gap

The longest gap is a whole period before the kill, 400 ms of silence, three round trips to elect and commit, the wait of 1.1 s for the old
nonces, and then a summary, a commit and the batch. Over 100 kill times, with round trips of 60 to 90 ms:

| Change | Median | Longest |
|---|---|---|
| None | 2,375 ms | 2,940 ms |
| Fetch the first summary during the wait | 2,300 ms | 2,845 ms |

Starting the wait at the election instead of the first commit would gain another round trip. It was not built: a process that is paused between
reading its clock and reading a vote would start the wait too early. A shorter nonce lifetime would reject more batches behind a slow disk.
