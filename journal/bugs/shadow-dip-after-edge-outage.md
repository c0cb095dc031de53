# The bitrate in shadow mode was 6% lower after an outage of all edges (an error of the test)

**Symptom.** With all edges down from second 90 to 210, the bitrate of seconds 230 to 240 was 0.943 of a run without the fault. The limit was 0.98.

**Cause.** No viewer has a ceiling below its top after second 227. In those seconds an overloaded PoP recovers, which nothing steers in shadow mode, and the bitrate of either run rises by a fifth within 6 s.
A small difference in who plays where moves that instant.

| Run, against the same world without a fault | Lowest ratio of 10 s | Highest | Mean of 150 s |
|---|---|---|---|
| The outage, seeds 1 to 3 | 0.943, 0.992, 0.995 | 1.026, 1.035, 1.014 | 1.004, 1.007, 1.004 |
| Outages of 2, 10, 30 and 60 s, seed 1 | 0.984, 0.984, 0.972, 0.956 | up to 1.012 | 0.997 to 0.999 |
| No fault, but 2 or 4 more viewers than 2,000, seed 1 | 0.972, 0.986 | 1.008 | 0.998 |
| The outage with three times the capacity, seeds 1 to 3 | 0.990, 0.993, 0.995 | 1.009 | 1.001 to 1.003 |

The third row fails the limit without any fault. The dip grows with the outage, probably because more waiting viewers are then placed at once, by the default weights.
The remaining 1% is about 25 modules that resume together, and keep the ceiling at which `headroom_kbps` admitted them for 10 s.

**Tests.** The comparison of bitrates keeps its limit, on uncongested PoPs. `TestShadowModeLimitsOnlyArrivalsAfterALossOfAllEdges` keeps the congested world, and judges each directive.
Only the second fails if unsteered sessions get ordinary grants, because most of this audience holds no ceiling.
