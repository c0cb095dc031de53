# A restart of all nodes took every ceiling to the lowest rung

**Found by** an independent model-run test of the upgrade. a8c4d8d does the same.

**Symptom.** All nodes were stopped and started within 5 s, and 8 of 8 ceilings fell to 365 kbit/s. They recovered after about 4 s, but in a freeze they stayed there.

**Cause.** Only a running peer or pop-agent [proved the clock](restarted-edge-lowers-ceilings.md) of an edge's predecessor. With none left, valid grants counted as expired.

**Fix.** Every 10 s, an edge stores its clock's offset from the machine's monotonic clock, with its own and its peers' clock identifiers. A successor whose offset is within 250 ms takes
that file for a message of its predecessor. The proof expires like any other, so an old copy of the disk proves nothing.

**Cost.** The file `clocks.pb`, and one background write every 10 s.

**Failed attempt.** Reading the grants of an unknown clock as if it were proven keeps the ceilings. But `TestClusterThatRestartsWithASlowClockRestoresNoCeiling` then finds 491 raises
without fresh data, which is worse.

**Rejected.** The boot's identifier. Without it, a false proof needs a clock that is slow by the time between two boots, to within 250 ms.

**Open:** `full-restart-lowers-ceilings`, after a reboot of every machine or the loss of every edge's disk. Only the time of day then links the two runs. An outage of 5 s and one of 5 minutes with a
clock that is set back give the edge the same input, and in the second the players have already stepped down. The upgrade from a8c4d8d has no such file either.
Two full restarts with no poll between them needed [another fix](repeated-restarts-lower-ceilings.md).

**Tests.** `TestRestartOfAllNodesKeepsAFrozenCeiling`, `TestRestartOfAllNodesWithoutTelemetryKeepsTheCeilings`, `TestClocksFileOfAnotherClockOrBeyondTheProofLifetimeProvesNothing`.
