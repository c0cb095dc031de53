# One packed batch ended an edge

Found by a model-run test of the clients and connectors; the fuzzer that was written for it found the second form.

**Symptom.** A version 2 batch of 117 bytes made 3 of 3 edges panic with `index out of range [65535]`. It needs the `log-stream` token.

**Cause.** A state without a path is a waiting joiner's, and two functions assumed that it has no move: `RecordPeerState` with a previous path, and `IsPathAllowed`
with the time of a move. Validation checks each field alone.

**Fix.** Both handle a state without a path. The core then depends on no relation between a state's fields, so validation needs only their ranges.

**Cost.** None.

**Tests.** `FuzzExchanges` sends sequences of batches to two edges with leases, tokens and credit, and their output to a shard's seller and an aggregator. Its seeds 16 and 25 panic without
the fixes. `FuzzRequestBytes` varies the encoding.
