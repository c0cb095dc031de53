# Duplicates of an edge and its pop-agent exceed a declared headroom

The fault simulation found 1.5 times the headroom.

**Cause.** Each pair takes the other for dead.

**Open.** A pair that reaches nobody else cannot tell itself from a replacement, which must be able to grant. Only a lease from the ledger could decide, and
joins would then stop with the ledger.

**Tests.** `TestDuplicatesOfAnEdgeAndItsAgentStayWithinADeclaredHeadroom`.
