# Shaka Player failed after an outage that outlasted the live window

Found by an independent model-run test of the demo.

**Symptom.** After an outage of 30 s or more, Shaka Player with HLS sometimes stopped with error 1001.

**Cause.** The module had held a segment request through the outage. The segment had expired, and its 404 went to the player.

**Fix.** A segment request that is over 10 s old and ends with 404 or 410 is abandoned, so the player chooses again. That alone failed in 2 runs of 3, because Shaka Player
repeats an abandoned prefetch. The same now applies to any missing segment in the next 5 s.

**Cost.** None.

**Test.** `web/test/outages.test.js`.
