# Two restarts of all nodes within seconds lowered frozen ceilings

**Found by** an independent model-run test of the [fix for one restart](full-restart-lowers-ceilings.md).

**Symptom.** In a freeze, all edges and the pop-agent were killed twice, 1 s apart. The mean bitrate of 30 modules fell from 7800 to 2843 kbit/s, and to 861 with three restarts.

**Cause.** The second process overwrote the clocks file, and with it the proof of the first processes' clocks, before the players had renewed their grants.

**Fix.** The file keeps the earlier records that were valid at the start. Each has its own offset and time, so restarts add up neither the skew nor the lifetime.

**Rejected.** Storing the proven clocks as observed ones would extend both with each restart.

**Result.** After three rounds of two restarts, the mean is 7800 kbit/s, against 861 without the fix. After three rounds of three, it is 3978, against 365. Each is one run on busy cores. That remaining fall had [another cause](renewal-drops-reduced-step.md).

**Cost.** A new field in `clocks.pb`, with one record for each process of the 140 s before the start.

**Tests.** `TestRestartOfAllNodesKeepsAFrozenCeiling`, `TestRepeatedRestartsExtendNeitherTheSkewNorTheLifetimeOfAProof`.
