# Duplicates of an edge and its pop-agent exceed a declared headroom

The fault simulation found 1.5 times the headroom.

**Cause.** Each pair takes the other for dead.

**Open; no fix keeps the other promises.** Take a PoP's edges and pop-agents, cut off from all other nodes. Viewers must still join, as they do while all ledgers and controllers are down, so
these grant the declared headroom. A second set of processes with the same names and copies of their disks, cut off too, receives the same messages, and so grants it again. A declared PoP sends nothing
that could choose between them. Only a lease from the ledger could, and joins would then stop with the ledger. A PoP that reports is not affected.

**Tests.** `TestIsolatedDuplicatesOfAnEdgeAndItsAgentExceedAHeadroomOnlyByThatEdgesShare`, as `duplicate-edge-and-agent`. It also asserts [the bound of the excess](../declared-headroom.md#why-two-cases-remain).
