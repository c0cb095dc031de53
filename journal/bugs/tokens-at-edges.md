# An edge saw tokens that could do more than it needs

The project's own journal listed it.

**Cause.** Profiles took only the admin token, and one node-api token served every node. So the token that each edge receives could resume a halted shard and read its audit log.

**Fix.** An edge's profiles take the node-api token too, and a controller no longer does. Only an operator's request makes a ledger call a controller, so the ledger passes on that request's token.

**Rejected.** Another secret for the controllers, which every existing deployment would lack.

**What stays.** The token can freeze, as any edge can through its status. It also reads a ledger's incidents and timeline, as the read-only token does that an edge receives for its metrics.

**Cost.** Controllers see the admin token during `steer resume`.

**Tests.** `TestRunningCluster`, `TestTokenThatAnEdgeReceivesResumesNoGroup`.
