# A second call of an adapter broke the player

Found by an independent model-run test of real players.

**Symptom.** A page that called the adapter for each channel got an exception from hls.js, or kept the first channel's ceiling.

**Cause.** Each call wrapped the player again, and took the first call's limit for the page's own.

**Fix.** A further call only sets the options of the next load.

**Cost.** None.

**Test.** `TestModuleStaysAttachedThroughNewLoads`.
