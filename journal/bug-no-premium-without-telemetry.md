# Passive joiners get no premium PoP when all standard ones are dead (open)

**Found by** a simulation of a reported lead. 600 passive viewers lost their only standard provider. From 30 s later, every join was refused. If the dead PoPs repeated their last report, all
301 joiners were sent to them. With standard players in the audience, joiners got the premium PoPs.

**Cause.** A passive player reports through its PoP, so its cohort has no fresh telemetry, and `isEligible` and `limitMoveCost` allow no premium path.

**Not fixed,** because the freshness guarantee forbids a higher cost without fresh data.

**Test.** `TestPassiveJoinersGetAPremiumPopIfAllStandardOnesAreDead`, as `no-premium-without-telemetry`.
