# hls.js in progressive mode stalled for good after a broken download

**Found by** `TestModuleLeavesAFaultyOriginWithoutAStall`, in one run. Seven such players then showed it in 3 of 14 failovers from an origin that resets its connections.

**Cause.** With `progressive: true`, hls.js hands each chunk to its parser's worker at once. The module aborts a download that fails after its first chunk. If the worker
answers after that abort, hls.js goes from `IDLE` to `PARSING`, and waits for the end of a segment that never comes. It reports no error.

**Fix.** After such an abort, the module calls `stopLoad` and `startLoad`. That resets the parser, and hls.js then ignores the late answer. 42 failovers had no stall.

**Cost.** In progressive mode only, a failed segment also restarts the other track's download and reloads the playlists.

**Test.** `TestHlsJsPlaysOnAfterItHasParsedAPartOfAnAbandonedSegment` holds the worker's answer until the abort, and stalls without the fix. A plain delay of
200 ms did not show the bug: by then hls.js loads the next segment.
