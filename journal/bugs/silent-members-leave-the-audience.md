# Members of groups left the audience while their shards were down

**Found by** a sweep of simulated events with shared playlists.

**Symptom.** While the controllers were down for a minute, the ledger's bound of the spend was 59% of the bill.

**Cause.** With groups, a fall of the reported spend was never reserved, since a cut causes one too.

**Fix.** Members that are missing by their count stay in the audience, at their groups' rungs, until a meter has measured their time.

**Test.** `TestMembersOfUnreachableShardsStayInTheAudience` and `TestSoldOutGroupsKeepTheSeatsOfAPauseThatNoMeterHasShown`.

**Cost.** Behind a late meter, a sudden departure frees its money that much later.
