# An idle PoP's last reading released floors that were put there later

**Found by** a model-run review of the [fix for restarted edges](restarted-edge-releases-floors.md).

**Symptom.** Edges were cut off together with the meter of an idle PoP, moved their players there, and restarted. Joiners took those players' floors, and the bill exceeded the cap.

**Cause.** The reading had to reach only the old process's last request. A process that is cut off goes on after that.

**Fix.** It must reach the opening of the running process's account, or the end of the old allowance.

**Cost.** A meter that stops while an edge is down keeps that edge's floors, even if its PoP was idle.

**Failed attempt.** Deleting the exception again fails `TestFloorsOfAKilledEdgeReturnWithoutAMeterOnceItRunsAgain`. So a tolerance of 3 s remains, and the
assumption that an old process moves no players once its successor runs.

**Test.** `TestRestartedEdgeKeepsFloorsOnAPopThatWasIdle`.
