# A restarted edge's floors were released without readings

**Found by** an independent model-run test on real processes.

**Symptom.** With a reading every 60 s, 60 modules reached no edge and played on while the edges restarted. Six minutes later, the ledger's leader restarted, and joiners took their floors. The bill was 120% of the cap.

**Cause.** `canSeePlayers` needed no readings once the edge ran again. A new leader restores one reading, which shows no rate, so no spend was unexplained. A stopped meter has the same effect.

**Open** as `restarted_edge_releases_floors`.

**Test.** `TestRestartedEdgeKeepsFloorsWithoutComparedReadings`.
