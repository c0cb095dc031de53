# Shaka Player stayed on expired HLS segments after a long outage

An independent model-run test of the connectors found it. After 50 s offline with a live window of 30 s, 5 of 6 players stalled for good, and their 404s marked both healthy PoPs as failing.

**Cause.** Its seek range was then 70 s long: it keeps its old segments, and counts the gap as part of the window. So it saw no reason to leave its position, and later trailed the start of that range. The
[earlier fix](module-expired-segment.md) only made it choose again. Without the module, the outage itself ends it.

**Fix.** If a segment is missing, and the position is further from the end of the seek range than the longest playlist is long, the module calls `goToLive`. 6 of 6 players then played on, after at most three 404s each.

**Rejected.** Seeking after any expired request, or on the distance alone. A viewer in a DVR window, or under `availabilityWindowOverride`, would lose its position.

**Cost.** One more pass over each media playlist, not timed.

**Test.** `web/test/shaka.test.js`, on a model of the player.
