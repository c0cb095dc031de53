# A restarted edge got no decision while its shard moved

**Found by** an independent model-run test of replication.

**Cause.** The edge sent its nonces to the desired replicas and the last leader, and a restart forgets that leader. One outside the placement thus had no nonce to issue with.

**Fix.** Such a leader hands over to a voter within the placement at once. There may be none, so an edge also sends its nonces to all controllers once a shard's batch is 2 s overdue.

**Cost.** Five heartbeats a second from each of the region's edges to each controller while a shard is silent; not measured.

**Test.** `TestRestartedEdgesFindALeaderOutsideThePlacement`.
