# A reporter's lines became too old while the ledgers were down

**Found by** a model-run test of the connectors, which also lost over 90% of the lines with a round trip of 300 ms to the edges. Confirmed with the real shipper and a mock edge that answers as one without ledgers does. Of 160 batches in 40 s, 14 reached the edge, and all but the first were about 8 s old.

**Cause.** An edge answers for a declared PoP only once the ledgers have stored the lines. The shipper waited for that and repeated the batch, while newer ones aged in its queue. No spend was lost, since the reporter also has the meter.

**Fix.** A request delays the next batch by at most 0.2 s, and a slower one is not repeated.

**Cost.** Up to 10 requests to a slow edge overlap, and a batch whose request fails late is lost to that edge.

**Test.** `TestLinesStayFreshWhileAnEdgeWaitsForTheLedgers`.
