# A named edge did not give way to the members of a pool

**Found by** model-run tests of pools and of the limits.

**Symptom.** A region's only named edge stayed ready when it was full or cut off from a shard's leader, and served that shard's playlists under its last ceilings.

**Cause.** Only members sent their health to the pop-agents and controllers that relay it.

**Fix.** In a region with a pool, named edges do so too, and [the one rule](ready-members-refuse-joins.md) compares them with the members. A redirection can name the pool's address.
A member follows a named edge's progress in a shard's decisions, but never becomes unready for one: the pool's balancer would then have no member left.
A 503 for missing decisions closes the connection, as does the reply to a standby, so that a balancer does not keep either at that edge.

**Cost.** Such a named edge exchanges two messages a second with each pop-agent and controller of its regions.

**Tests.** `TestFullNamedEdgeGivesWayToAPoolWithRoom`, which also replaces the test of the relay's ranking, and `TestEdgesBesideAPoolServeNoPlaylistOfAShardWhoseRecordsOnlyOthersGet`. The expected failure had no relay, so no fix could have passed it.
