# A second channel got the spend of all earlier windows

**Found by** an independent model-run test of the budget. `steer spend --by-channel` showed a multiple of the window's bill.

**Cause.** With one channel, an edge summed the cost and never sent it.

**Fix.** The edge discards it each second, and the ledger starts the first channel at the window's spend so far.

**Failed attempts.** Discarding alone left out the start of that window (68% of the bill).

**Cost.** None.

**Test.** `TestSecondChannelGetsNoSpendOfEarlierWindows`.
