# A restarted edge dated a 25 s old estimate as new

**Found by** `steer fuzz`, seed 9790.

**Cause.** An edge dates a changed estimate by the session's previous poll. After its restart, it had seen only polls without an estimate, and took the first one for a change.

**Fix.** Polls date a change only once there is an estimate to compare with. The first is dated by the player's start or its arrival at the PoP, as it is when the first poll carries it.

**Cost.** One measurement of such a session is not used.

**Tests.** `TestPollWithoutAnEstimateDoesNotDateTheFirstEstimate`, and the seed in `failedPlans`. The first poll of
`TestLateLogLineNeitherHidesAFreshEstimateNorPassesForFresh` now comes from the token, as a real one does; its assertions are unchanged.
