# A cut reaches a player behind the live edge late (open)

An independent model-run test of real players found it. Without substitution, a player 90 s behind live got 7 segments above a new limit, at its
bucket's rate and without a stall.

**Cause.** Its next segments were listed before the cut, and a listed segment keeps its URL.

**Fix.** None. hls.js 1.7.5 fails a playlist in which a segment's path changes. It ignores a changed query, but by its source it then keeps the old
initialization segment, which does not decode another rendition. Serving another rendition under the same URL is what `--substitute` does, and needs
self-contained segments.

**Cost.** None.

**Tests.** `TestCutReachesAPlayerBehindTheLiveEdge`, an expected failure.
