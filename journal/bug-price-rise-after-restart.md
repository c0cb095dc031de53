# A price rise that was rolled back kept a stopped edge's floors raised

**Found by** an independent model-run test of the budget. After a restart of the edges, one price went from 1 to 3 and back. `committed_dollars` stayed at 157% of the cap, and no joiner was admitted.

**Cause.** A rise scales each liability until its edge has the new settings. A stopped process never has them, and no cut scaled it back.

**Fix.** An account remembers its factor. A round undoes it once only prices have changed since, and none is above any that the process may have known. A cut alone
is not enough: an edge that is cut off may have filled its allowance at a lower price in between.

**Still open** as `price_rise_after_restart`: a rise that stays. The ledger does not know on which PoPs a stopped process's players are, so it must assume the one that rose most.

**Cost.** New fields in `LedgerRecord`, `Round` and `Account`. Records without them apply as before.

**Test.** `TestRollbackOfAPriceRiseRestoresTheFloorsOfAStoppedEdge`, `TestRiseOfAnUnusedPriceLeavesTheFloorsOfAStoppedEdge`.
