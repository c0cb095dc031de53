# The guarantees understated the time in which a cut reaches a Worker

A model-run comparison of the page with the code found it. The page said 30 s, or 10 s for a module.

**Cause.** The first download after 30 s starts the renewal, and is served without waiting for it. In virtual time, the last segment above a cut came after 30.4, 32 and 35.4 s with segments of 1.9, 4 and 5.9 s.
A module's grant is read again before its ceiling ends, which is `player.directive_hold` and can be 20 s.

**Fix.** The page says so. The money was right: such a ceiling is charged for 40 s.

**Test.** `TestCutReachesAGateWithoutPushesInTime`.
