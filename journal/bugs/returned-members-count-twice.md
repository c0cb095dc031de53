# Members of groups counted twice after an outage of their shards

**Found by** a model-run test of the new money of the groups.

**Symptom.** After the controllers had been unreachable for 20 to 40 s, the groups were cut to half. In a freeze they stayed there.

**Cause.** The meters had shown the members as unseen spend during the outage, and that offset outlasted the return of their reports. Until the groups followed the ledger, a freeze had hidden it.

**Fix.** As many members as were recently missing, and report again, are taken out of a positive offset.

**Test.** `TestMembersThatReportAgainCountOnce`.

**Cost.** For 3 minutes and the meter's delay after such an outage, real overhead of that size is missing from the forecast. The spend still includes it.
