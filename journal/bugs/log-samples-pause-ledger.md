# Large log samples paused the ledgers beyond an election timeout

**Found by** a model's measurement of [an earlier fix](confirmed-log-lines-lost.md).

**Cause.** The list of changes was one slice, so its growth copied millions of entries. A rewrite of `samples.log` encoded all of them in one call of the core. The election timeout is 400 ms.

**Fix.** The list grows by pages. A rewrite lists at most 8 frames in each flush, and serializes them in the background.

One run of each version on the store alone, at the same time on three busy cores, with 140 PoPs, three windows and 3,600 deliveries of 20 lines in each:

| | Before | After |
|---|---|---|
| Longest addition | 727 ms | 146 ms |
| Longest flush | 1,202 ms | 85 ms |
| Live heap | 678 MB | 602 MB |

**Cost.** That rewrite takes 52 flushes, during which receipts wait. The memory is bounded by the number of PoPs and windows, and was not reduced further.

**Test.** `TestLargeLogStoreIsEncodedOverSeveralFlushes`.
