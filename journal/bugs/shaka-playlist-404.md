# Shaka Player stalled after 8 s in which every file got 404

A model-run test of real players suspected it. In one run, four players with the module stalled for 20 s, and two without it for 1 s.

**Cause.** The errors made Shaka Player change its variant, and the module gave it that playlist's 404 after three attempts. It then requested no video until it had fallen out of the live window.

**Fix.** A manifest's 404 is [retried as a 403 is](module-missing-segment.md): for 10 s, unless another request succeeds. In three runs, twelve players with the module stalled for 0 s.
Two of six without it stalled for 20 s, so the fault is the player's own.

**Cost.** The page learns later that a stream was deleted.

**Test.** `web/test/outages.test.js`.
