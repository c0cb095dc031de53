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

Two full restarts with no poll between them needed [another fix](repeated-restarts-lower-ceilings.md).

## After a reboot, on empty disks, or at an edge that missed its peer's start

Only the time of day then links the two runs, and an outage of 5 s looks like one of 5 minutes with a clock that is set back. But whatever enforces a ceiling counts its steps on a clock of its own.

**Fix.** A module already reports the age of its last reply, and now does so in a socket's first report too. The edge subtracts that from the grant's lifetime, both of whose ends are on the issuer's clock.
A gate states its ceiling and the time that is left of it with each renewal. Until then, an edge that may raise nothing sends the gate no grant, and the gate keeps its own.

Such a grant tells only the rung that is held. It dates no measurement, counts as unpaid, and is never signed for a gate, so its renewal is paid in full.

**Cost.** A player that polls behind a gate can lose one rung, since its gate renews up to 30 s later.

**Result.** On real processes with real gates, in a freeze, all edges, pop-agents and controllers were killed and the clocks files deleted. After 160 s, all 60 players had fallen from 6,000 to 365 kbit/s. Now 38 keep their ceiling, and 22 lose one rung.

**Rejected.** The same for packed reports, whose elapsed time ends at the measurement and not at the request.

**Open:** `unknown-clock-lowers-advice`. A player with neither the module nor a gate reports no age, and nothing enforces its ceiling.
`missed-start-lowers-ceilings` remains for an age of 0 ms, which earlier modules send on a new socket whatever the true age. Trusting it would restore an expired ceiling.

**Tests.** `TestRestartOfAllNodesKeepsAFrozenCeiling`, `TestRestartOfAllNodesWithoutTelemetryKeepsTheCeilings`, `TestClocksFileOfAnotherClockOrBeyondTheProofLifetimeProvesNothing`,
`TestModuleKeepsTheStepThatItHasReachedAcrossAReboot`, `TestGateKeepsTheStepThatItHasReachedAcrossAReboot`, `TestFrozenCeilingSurvivesAnEdgeThatMissedItsPeersStart`, `TestGateKeepsItsOwnStepsIfTheEdgeCannotVouchForThem`.
