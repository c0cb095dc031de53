# The status misses players that reach no edge (open)

**Found by** a model-run comparison of the incidents with `field/diagnosed/steering-loss.yaml`.

**Cause.** To an edge, a player that cannot reach it looks like one that has left. Only the PoP's bytes show it.

**Failed attempt.** We tried to scale each PoP's viewers by its reported load over their bitrates. That ratio, at 15,000 viewers with seed 1, sampled every 40 s:

| Regions | Lowest | Medians | Highest |
|---|---|---|---|
| No player is cut off | 0.74 | 0.92 to 1.49 | 1.80 |
| Half are cut off | 1.04 | 1.18 to 1.83 | 2.02 |

The ranges overlap, so any threshold would name a loss in healthy regions, and the scaled count would be further from the truth than the 10% that the test allows. A declared PoP reports no load at all.

**Test.** `TestIncidentCountsThePlayersThatReachNoEdge` is the expected failure.
