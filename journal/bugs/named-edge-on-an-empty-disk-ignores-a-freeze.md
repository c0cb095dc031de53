# A named edge on an empty disk ignored a freeze

**Found by** a model-run test of the operator's tools. With the ledgers down, a region's edges restarted on empty disks and moved 29 of 29 viewers off a drained PoP. With the ledgers up, one moved a few viewers in its first second.

**Cause.** Three rules passed the order on: from a ledger at each status, among a region's edges once a second, and from a relay to a pool's members. None made it precede a named edge's first admission tokens, and without a pool no pop-agent had it.

**Fix.** One rule replaces them. Every header has the rank of its sender's order, and a node that has a later one sends it before it handles the message. Both cases now have no move.

**Cost.** Pop-agents and aggregators store the order too.

**Test.** `TestNamedEdgesOnEmptyDisksObeyAFreezeWithoutTheLedger`.
