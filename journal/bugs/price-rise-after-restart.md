# A price rise that was rolled back kept a stopped edge's floors raised

**Found by** an independent model-run test of the budget. After a restart of the edges, one price went from 1 to 3 and back. `committed_dollars` stayed at 157% of the cap, and no joiner was admitted.

**Cause.** A rise scales each liability until its edge has the new settings. A stopped process never has them, and no cut scaled it back.

**Fix.** An account remembers its factor. A round undoes it once only prices have changed since, and none is above any that the process may have known. A cut alone
is not enough: an edge that is cut off may have filled its allowance at a lower price in between.

**Second fix.** A graceful stop's [final request](committed-after-repeated-restarts.md) names the PoPs of its sessions. Its account then rises only with those and the fallback prices.
A tripled premium price now leaves those floors as they were, where it tripled them.

**Still open** as `price_rise_after_restart`: a rise that stays, after a kill. A killed process looks like one that is cut off, and that may have given its whole allowance to sessions on the PoP that rose most.
The fallback factor is the highest of all regions, since a final request names none.

**Cost.** New fields in `LedgerRecord`, `Round`, `Grant` and `Account`. Records without them apply as before.

**Test.** `TestRollbackOfAPriceRiseRestoresTheFloorsOfAStoppedEdge`, `TestRiseOfAnUnusedPriceLeavesTheFloorsOfAStoppedEdge`.
