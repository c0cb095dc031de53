# After a restart of all pop-agents, healthy PoPs had an incident

**Found by** `TestIncidentsMatchTheTrueEventsWhileNodesFail`, after other changes had given its seed another course. Four PoPs were "failing" from 2 to 28 s after the restart.

**Cause.** Sixteen viewers had reached a gate while no pop-agent could admit them. Their requests waited until the takeover ended, and were about a tenth of those of four small PoPs.
Later changes altered the course again, so that only two waited and the test passed, but the cause remained.

**Fix.** While a PoP with a gate has unusable reports, a partial failure opens no finding. The PoP already has `pop_reports_unusable`.

**Cost.** A real partial failure that begins in that time is named only once the PoP admits viewers again. A total one is named as before.

**Test.** `TestArrivalsThatAGateHoldsAreNoFailureOfItsPop`.
