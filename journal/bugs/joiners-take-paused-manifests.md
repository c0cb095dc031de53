# Joiners took the money of paused players

**Found by** a model-run test of the budget on real processes, and a model-run review of the groups' money.

**Symptom.** Passive players without a gate paused for 70 s, others joined, and the first returned. The bill was 147% of the cap. Shared playlists at their lowest rung billed 150%.

**Cause.** The ledger reserved the higher of the playing manifests and their recent peak, so joiners in a pause added nothing. Groups held no peak.

**Fix.** The joiners of a pause add to the peak, and groups hold their paused members' lowest rung. [The design](../paused-manifests.md) has the figures.

**Cost.** In a long pause, or for up to 30 minutes after a sudden departure, joiners get shorter manifests or wait. Two events with short sessions lost 3 to 4% of their bitrate, and one refused 0.8% of its joins instead of 0.2%.

**Tests.** `TestJoinersDoNotTakeTheManifestsOfPausedPlayers`, `TestSoldOutGroupsStayWithinTheCapAfterAPause`.
