# A late meter kept a dead edge's manifest floors beyond their URLs

**Found by** CI: `TestPartlyGatedPlayersUnderFaults/TargetRecovery` failed now and then.

**Symptom.** The viewers stayed near the lowest rung for longer than the test's 2 minutes.

**Cause.** An edge that was killed at 176 s kept a fifth of the cap in manifest floors. Its allowance ended at 243 s, and its media URLs at 303 s. `releaseFloors` then waited until
the meters had passed that time, and one provider's are 20 s late. The test gives up between 321 and 324 s, so it passed only if the mean rung peaked by chance before the release.

**Fix.** The expiry of the URLs is compared with the ledger's clock, as in `canSeePlayers`. No PoP without a gate serves those sessions afterwards, so later readings add no evidence.
The release still needs readings after the end of the allowance, as for any other floor.

**Cost.** A provider that serves a session beyond `budget.media_url_lifetime` breaks an assumption of the cap. A player that resumes there within the meter's lag before that time no longer keeps its floor.

**Test.** `TestLateMeterKeepsNoManifestFloorsBeyondTheirMediaURLs`.
