# A timeout freed the floors on a PoP that never had a meter

**Found by** a model-run review of the [fix for stopped meters](silent-meter-timeout.md).

**Symptom.** Modules on a CDN without a usage API reached no edge and played on. After 5 minutes joiners took their floors, and the bill exceeded the cap.

**Cause.** `hasFailedMeter` excluded a PoP without any reading, because nothing would ever have ended the wait.

**Fix.** The expiry of a session's media URLs ends it: a PoP without a gate then serves the session no more. Until then the session keeps its floor, and
`expired_rates` counts only the floors with valid URLs. The same bound now applies to a stopped meter and to a dead edge, whose floors had waited for good. `joiners_waiting` names the PoPs.

**Failed attempt.** Keeping these floors in the sum of the expired ones saves their sessions' memory, but a module that resumes after a long pause then needs a second floor.

**Cost.** On such a PoP, a module that leaves without a last report keeps its floor and its entry in the session table for `budget.media_url_lifetime`, as other players already did. So do a restarted edge's floors that no peer adopts.
`LedgerStatus.unmetered_pops` is new.

**Still open** as `silent_meter_timeout`: a PoP with a gate. While it reaches no edge, a gate serves a session beyond its token's expiry, so no time bounds the wait.
A CDN with the Worker and no usage API would keep the floor of every viewer that it ever had, and in time refuse all joiners.

**Failed attempt.** Keeping those floors too held the cap in that test. With no fault, it then admitted 0 of 150 joiners after a sold-out event (`TestJoinersReplaceDepartedPlayersOnAGatedPopWithoutAMeter`).
No evidence can replace the timeout: a Worker runs only for a request, so an idle one is as silent as one that is cut off. `TestOpenIssuesGiveTheLedgerTheMessagesOfAnotherRun` shows equal messages for both.

**Tests.** `TestSilentPlayersOnAPopThatNeverHadAMeterKeepTheirFloors`, `TestFloorsWithoutAMeterEndWithTheirMediaURLs`, `TestJoinersThatWaitForMoneyNameTheUnmeteredPops`.
