# Late log lines got the price of their arrival

**Found by** a model-written test of the [fix for past prices](past-bytes-at-present-prices.md).

**Symptom.** After a price was halved, `steer spend` showed half the cost of a line from before the cut.

**Cause.** A sampled line had no time but its window.

**Fix.** It carries its time within the window. The ledger divides the logged bytes among the prices as the sample does, which is exact for up to 8,192 lines of a PoP and window.

**Rejected.** One sample for each price. An edge with older settings would file a repeated line under another price, and it would count twice.

**Cost.** `LogLines.offsets_ms` adds up to 4 bytes to each line in messages and in `samples.log`, and none in memory. A stored line without it gets its window's first price.

**Test.** `TestLateLogsOfAnOpenWindowKeepThePriceOfTheirTime`.
