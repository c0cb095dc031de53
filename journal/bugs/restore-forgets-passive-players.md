# A restore forgot the passive players behind a late meter

**Found by** a model-run test of the operator's tools. With readings that were 90 to 180 s late, joiners after a restore of the ledgers took the money of 50 playing televisions. The bill was 113 to 135% of the cap.

**Cause.** Until a reading shows them, passive players exist only in the ledger's model of each PoP. A resume kept nothing of a PoP but its last reading.

**Fix.** A receipt has that model for each PoP without a gate that has such players, and the resume takes it. Without a receipt, it takes the backup's.

**Cost.** About 20 bytes for each such PoP in every receipt. If all edges have restarted too, the passive joiners since the backup are unknown until a reading shows them.

**Test.** `TestRestoreKeepsThePassivePlayersThatALateMeterHasNotShown`. On real processes the bill is now 75 and 76% of the cap, and 91% without shared playlists.
