# A cut reaches a player behind the live edge late (partly open)

An independent model-run test of real players found it. Without substitution, a player 90 s behind live got 7 segments above a new limit, at its
bucket's rate and without a stall.

**Cause.** Its next segments were listed before the cut, and a listed segment keeps its URL.

**Fix.** `steer manifest` marks a stream that passes the check for `--substitute`. The gate then answers a request above the ceiling with the ceiling's segment, if the user agent is Chromium's, and
both playlists list the two segments at the same time and without a key. hls.js, Shaka Player and video.js got 0 segments above the limit, where one had got 8, and none stalled.

**Open.** Other decoders were not at hand, and a decoding error is worse than a late cut. A segment that is not self-contained needs its own initialization segment. hls.js 1.7.5 fails a playlist in which a
segment's path changes. It ignores a changed query, but by its source it then keeps the old initialization segment. The gate could prepend the right one, but it cannot know which one a player's decoder has after a seek or an abort.

**Cost.** Two reads of a playlist for each such request, not timed. An old gate cannot read the new stream map.

**Tests.** `TestCutReachesChromiumBehindTheLiveEdgeOfASelfContainedStream`, `TestStreamMapMarksOnlyASelfContainedStream`; `TestCutReachesAPlayerBehindTheLiveEdge` is an expected failure.
