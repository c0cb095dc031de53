# A slow meter kept no floors unless its PoP was the last one

**Found by** a developer, in a profile of the ledger's round. It is a regression of 4fe14907.

**Symptom.** In the ledger's model, with a reading every 7 minutes and modules that reached no edge, the bill was 156% of the cap.

**Cause.** `findOldReadingsFrom` took the minimum over an edge's PoPs, where 0 stands for none. Any later PoP with a current meter therefore reset it, and the floors were released by their timeout.
The earlier tests had windows of 3 minutes, in which the reports of that time are dropped, so the old readings alone kept the floors.

**Fix.** It skips the PoPs without old readings.

**Cost.** The one that [was intended](periodic-meter-releases-floors.md): a floor waits for up to two intervals of such a meter.

That function and `findSurplusFrom` each visited all PoPs for each edge or PoP, which was most of `BenchmarkRound`. The second now has a list of each PoP's origins.

**Test.** `TestSlowMeterOfAnyPopKeepsTheFloorsOfSilentPlayers`.
