# A segment that followed its playlist had two URLs

Found by an independent model-run test of the clients.

**Symptom.** With segments that reach the origin 0.4 s after their playlist, two edges listed an oversized one from different renditions.

**Cause.** An edge took a 404 for a final answer, and so for a size that lowers nothing.

**Fix.** It asks again for up to 2 s for either of the last two segments, if the origin has had the playlist's others. Meanwhile the segment is not listed.

**Cost.** A segment that never arrives is listed 2 s late.

**Test.** `TestSegmentThatFollowsItsPlaylistHasOneURI`.
