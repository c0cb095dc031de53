# A restarted edge's floors were released without readings

**Found by** an independent model-run test on real processes.

**Symptom.** With a reading every 60 s, 60 modules reached no edge and played on while the edges restarted. Six minutes later, the ledger's leader restarted, and joiners took their floors. The bill was 120% of the cap.

**Cause.** `canSeePlayers` needed no readings once the edge ran again. A new leader restores one reading, which shows no rate, so no spend was unexplained. A stopped meter has the same effect.

**Fix.** The floors of an edge's earlier process stay reserved while `hasFailedMeter` holds for one of its PoPs, as those of a running process do.

**Cost.** The ledger does not know the PoPs of those floors, so one stopped meter keeps all that no adoption has returned, until it returns or its PoP is retired.

**Failed attempt.** Waiting for every stopped meter fails `TestFloorsOfAKilledEdgeReturnWithoutAMeterOnceItRunsAgain`: an unused PoP then keeps all floors. So a PoP that was idle up to the process's last request keeps none.

**Fixed later:** [a process that is cut off together with such a meter](idle-meter-releases-floors.md).

**Tests.** `TestRestartedEdgeKeepsFloorsWithoutComparedReadings`, `TestRestartedEdgeKeepsFloorsOnAPopThatWasIdle`.
