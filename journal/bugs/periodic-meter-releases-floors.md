# A periodic meter released the floors of players that played on

**Found by** an independent model-run test on real processes.

**Symptom.** 60 modules lost their route to the edges and played on, while joiners waited. The bill was 120% of the cap with a reading every 60 s, and 123% with one every 180 s.

**Causes.** A floor expired at the end of a period between two readings, whose mean rate showed the silent player for only a part of it. And readings that reached back over 5 minutes were not compared,
which since 711e13b0 counted as no unexplained spend.

**Fix.** A floor expires by the start of the period. Readings that reach back 5 to 20 minutes are compared with the use in the PoP's charges, and the floors that edges have expired by timeout since then stay reserved.
Older readings count as a stopped meter.

**Cost.** A floor returns after up to two intervals of the slowest meter, in place of one. A meter whose readings reach back 5 to 20 minutes delays the floors of all PoPs in that way.

**Tests.** `TestPeriodicMeterKeepsTheFloorsOfSilentPlayers`, `TestPeriodicMeterReleasesTheFloorsOfDepartedPlayers`.
