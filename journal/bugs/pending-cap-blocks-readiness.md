# No edge became ready under a pending cap

Found by a model-run test of shared playlists for televisions.

**Symptom.** 0 of 2 restarted members passed `/readyz` in 120 s, which stopped a rolling restart. A balancer would have dropped both.

**Cause.** Readiness, and the health that edges compare, needed a sale of credit. Under a pending cap, no shard has any.

**Fix.** An edge also counts as supplied once a shard has answered it for 5 s with recent rounds of the ledger. Readiness, the comparison with its peers and the redirection of joiners use that one state.

**Cost.** Such an edge is ready about 5 s later than one that gets credit. One that no shard with a ledger has answered stays unready, so a rolling restart still stops before it discards the other edges' seats.

**Tests.** `TestEdgeBecomesReadyWhileItsShardHasNothingToSell`, `TestEdgeThatNoShardAnswersIsUnready`.
