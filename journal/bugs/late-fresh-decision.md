# A cohort had no fresh decision 7.7 s after the last fault

**Found by** `steer fuzz`, seed 200343.

**Cause.** The cohort had one player. It sent its first throughput estimate to an edge that had restarted with another clock, so no time of its arrival or of an earlier estimate was known.
The edge rightly took that estimate for one of any age, and used the next. The oracle counted it as the first usable measurement.

**Fix.** The oracle counts a first estimate only if the player's arrival dates it. `TestEveryCohortGetsAFreshDecisionAfterManyFaults` has the seed.
