# One missing playlist ended hls.js with the module

**Found by** an independent model-run test of the connectors, which answered 404 for one rendition's playlist: 6 of 13 players failed fatally, and 1 of 3 with a8c4d8d.

**Cause.** The module turned each level above its limit into the best one within it, even if that one's playlist had just failed. And it
[hid the higher levels](module-missing-segment.md) during every error, so hls.js could find none left to try, which is fatal for a playlist.

**Fix.** The limit avoids a level for 30 s after the error of its playlist, and hls.js sees all levels while it handles that error.

**Cost.** A player stays one rung lower for up to 30 s after the playlist is back. If the only rendition under the ceiling is the missing one, the player still cannot play.

**Test.** `TestHlsJsLeavesARenditionWithAMissingPlaylist`. With the ceiling at the middle rung, 4 of 4 players failed without the fix. The finder's own script was not run again.
