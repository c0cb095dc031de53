# At a window's start, each ledger got every log line

**Found by** a model-run test of the limits. A ledger received 32 to 51 bytes for each line of the declared PoPs. With 48 edges, the ledgers were saturated for 10 s, and 7 to 10% of the posts failed.

**Cause.** Each edge sent every change of its own samples, and each ledger repeated its changes to the others. The load generator's lines had no bytes, so they were never sampled.

**Fix.** [Receipts state a ledger's thresholds](../log-samples-at-a-window-start.md), ledgers delay a long burst among themselves, and samples no longer queue with control messages. The same case has 7 to 9 bytes a line.

**Cost.** New fields in the nodes' messages, and a second connection from each edge and ledger to each ledger. After an edge's loss in such a burst, the leader may count its lines 10 s later.

**Tests.** `TestLedgersGetFewOfTheLinesAtAWindowsStart`, `TestLedgerRefusesChangesThatOmitLinesWhichItNeeds`, `TestThresholdsCostNoLineOfALedgerThatLosesItsSamples`, `TestLedgersExchangeABurstOfLinesWhoseEdgeIsLost`,
and `TestLogSamplesDoNotQueueWithControlMessages`.
