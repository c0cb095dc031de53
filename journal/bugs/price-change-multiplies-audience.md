# A change of prices multiplied the audience, and refused all joiners

**Found by** a model-run test of the budget on real processes. Five minutes after a price had been wrong for 10 s, 0 of 10 joiners were admitted, and 118 to 671% of the cap was committed. A rise in a region without viewers did the same.

**Cause.** The ledger keeps the audience in dollars. It scaled them at a rise, by the highest factor of any region, and not at a cut. A cut then looked like sessions that had fallen silent, which the rollback multiplied.

**Fix.** Each sum is converted by the ratio of its own PoP's or region's price after and before a change, in both directions, which equals keeping counts and pricing them anew. A silent floor keeps its region for that.
The edges convert the floors of sessions that report rarely. Bytes are converted only upward, because a silent player keeps its ladder. So are floors of an unknown region, and all sums across a restore.

**Option not built.** Counts in the messages and the stored summary. A floor depends on the channel, the kind of player, the region and the PoP, so each sum would become a table, and the stored ones would need a conversion.

**Cost.** The summary has one list of measured floors for each region.

**Tests.** `TestPriceChangeAndItsRollbackLeaveTheAudienceUnchanged`, `TestPriceRiseRaisesOnlyTheSilentFloorsOfItsRegion`, `TestFloorsFollowAPriceCutBeforeTheirNextReports`.
