# Joiners take the money of paused players

**Found by** a model-run test of the budget on real processes, and a model-run review of the groups' money.

**Symptom.** Passive players without a gate paused for 70 s, others joined, and the first returned. The bill was 147% of the cap. Shared playlists at their lowest rung billed 150%, and 104% of a window of 2 minutes without any pause.

**Cause.** The ledger reserved the higher of the playing manifests and their recent peak, so joiners in a pause added nothing. Groups held no peak, and had no margin for large segments.

**Fix.** [A sudden fall stays reserved beside the joiners](../paused-manifests.md). Members at the lowest rung also reserve one run of the largest segments in each window. The three cases bill 85%, 79% and 96%.

**Cost.** A sudden departure keeps its money for 20 minutes: `mass_departure_reserved_as_pause`.

**Open.** A pause that joiners replace as it goes is the expected failure `joiners_take_paused_manifests`.

**Tests.** `TestPausedManifestsReturnWithinTheCap`, `TestSoldOutGroupsStayWithinTheCapAfterAPause`, `TestSoldOutGroupsStayWithinTheCapInARunOfLargeSegments`. For the other side, `TestDipInTheJoinsOfASteadyAudienceIsNoPause` and `TestTurnoverInBatchesReservesOneBatch`.
