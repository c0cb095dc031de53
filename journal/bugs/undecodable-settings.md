# An edge that could not decode newer settings ignored their drains

The project's own journal listed it. In simulation, 43% of the joins went to a drained PoP.

**Cause.** A rejected version counted as received.

**Fix.** The edge takes tokens only from an agent whose version it has installed.

**Cost.** Such an edge admits nobody, and sends its joiners to a peer.

**Tests.** `TestEdgeThatCannotDecodeADrainSendsNobodyAgainstIt`.
