# A resume counted the audience once for each shard

**Found by** a model-run trace of the thin margin of `TestRestoreAndRollingRestartNearTheCap`, which billed 0.851 to 0.889 of the cap in 30 runs, against a limit of 0.85.

**Symptom.** After a restore of controllers and ledgers, the ledger reserved the floors of 3,031 viewers for an audience of 1,000: 0.83 of the cap's rate instead of 0.28. Most of that stayed to the window's end, as silent players.
In an hourly window it can stay for 20 minutes.

**Cause.** A restored shard has no slice, so an edge asks the next one after 2 s, and a shard counts a request for 3 s. A round adopts such a surplus only if it lasts, but the resume took the sum of the shards' requests as it was.

**Fix.** The resume needs a status from every edge, so it knows their number. It divides the reported floors by the mean number of times that an edge was counted.

The test on real processes then billed 0.871 to 0.886 in nine runs. Quiet runs billed as much before, so [its margin](../credit-on-real-processes.md#two-thin-margins) is still thin.

**Cost.** If no receipt has the audience, and small edges are counted more often than large ones, the result is too low for the 10 s after which a round adopts the rest.

**Test.** `TestResumeCountsTheAudienceOnceAfterARestoreOfAllShards` reserved twice the floors without the fix.
