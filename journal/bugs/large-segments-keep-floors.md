# Large segments kept the floors of departed viewers

**Found by** a model-run repeat of `scenarios/budget/short-sessions-gates.yaml`, which refused 12% of the joins without a fault.

**Cause.** Bytes beyond the reported use kept silent floors, since their players may play on. A run of large segments is such bytes, and the usual departures supplied the floors: up to 17% of a cap whose other floors took 85%.

**Fix.** Bytes that the reporting sessions' grants permit keep only the floors that the reports have recently lost, or that they have kept so far. The scenario's first 15 minutes refuse none, not 9%.

**Failed attempt.** Taking the floors kept so far from the list. It already had those that ended in the same round, so the limit grew with them: 6.5% refused.

**Cost.** If players lose all edges no faster than joiners replace them, and their bytes fit into the others' grants, they count as overhead instead of floors.

**Test.** `TestLargeSegmentsKeepNoFloorsOfTheUsualDepartures`.
