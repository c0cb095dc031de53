# hls.js did not start with --token-from-query

Found by `TestPlayersFailOverBetweenSchemes`, in which one player reloaded its playlists for a minute and fetched one segment.

**Cause.** The first steering reply replaced the pathway `.` by the name of the same PoP. If that happens while the first video segment loads, hls.js 1.7.5 drops the segment
("after level details were reset"), requests no other, and its audio waits for that segment's timestamps for ever. On loopback, 46 of 80 starts hung.

**Fix.** The edge reads `.` as the PoP in the playback token, and lists it first until it moves the player. None of 80 starts hung. It costs one more HMAC for each poll from `.`.

**Rejected.** Keeping `.` only in the first reply: on a slow link the first segment still loads at the second.

**Open.** A real move during the first segment should hang hls.js in the same way. That was not run.

**Test.** `TestPlayerStaysOnTheRelativePathwayUntilItIsMoved`.
