# Logs and a counter's first readings hid each other

**Found by** seed 202 of the seeded test of each PoP's sources of usage. A PoP changed from logs to a counter while the ledger was down, and `steer spend` showed 96% of its bill.

**Cause.** The next leader takes the readings that it missed from the pop-agent, but the gap before the counter lasted until its own first reading. The gap then had the higher of the lines and those readings, not their sum.

**Fix.** The gap ends with the earliest known reading. It costs nothing.

**Test.** `TestLogsAddToACounterWhoseFirstReadingsNoLeaderCommitted`.
