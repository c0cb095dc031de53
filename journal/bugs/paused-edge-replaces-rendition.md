# A paused edge took a healthy rendition for stopped

**Found by** a model-run test of the fixes, with a packager that answers in 0.2 to 0.6 s and pauses of 4 to 6 s.

**Symptom.** 12 to 14 of about 76 segments came from another rendition at that edge, some above the limit.

**Cause.** A download counted as failing after 2.5 s on the clock, which included the edge's own pause.

**Fix.** Ten timers of 250 ms in a row measure that time, so a pause counts as one of them. The same case then changed 0 of 75 segments.

**Test.** `TestPauseOfTheServerIsNoOutageOfARendition`.
