# A late meter kept a dead edge's manifest floors after their URLs had expired

**Found by** `TestPartlyGatedPlayersUnderFaults`, whose viewers had not recovered 2 minutes after the faults in two runs on a loaded machine.

**Cause.** Dead edges kept a fifth of the cap for manifests. The ledger released that when the slowest meter had passed the URLs' expiry, in that test 20 s after the expiry, and just after the timeout.
The runs that passed had recovered despite that reservation.

**Fix.** The expiry counts on the ledger's clock, since no PoP without a gate serves those sessions afterwards. The meters must still have passed the end of the edge's allowance, and unexplained bytes still keep the floors.

**Cost.** None measured.

**Test.** `TestLateMeterDoesNotDelayTheReleaseOfExpiredManifests`. Two further runs of the fault test passed, but recovered before that expiry, so they do not show the fix.
