# An edge without one shard's leader served that shard's playlists

Found by a model-run test of pools and groups.

**Symptom.** With one link to a controller down, 15 of 25 segments had another URL at that edge than at its peer, above a limit.

**Cause.** An edge refused a playlist only if it was less healthy than a peer, and it counts as healthy while any shard's batches arrive.

**Fix.** Edges tell their peers how far they have each shard's decisions. One that has missed two records answers 503 for that shard, so the CDN asks another. A pool's relays pass on the furthest of each shard.

**Cost.** About 11 bytes for each shard with shared playlists in `EdgeHealth`. The edge stays ready, and its own sessions of that shard keep their held leases.

A region's only named edge beside a pool [kept the bug](named-edge-beside-a-pool.md) for longer.

**Tests.** `TestEdgeServesNoPlaylistOfAShardWhoseRecordsOnlyAPeerGets`, `TestRelayRepeatsTheFurthestRecentProgressOfEachShard`.
