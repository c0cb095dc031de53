# An edge in a cut-off site served its last ceilings

**Found by** a model-run test of the core on real processes.

**Symptom.** One site of three was partitioned, with its edge and its pop-agent, while the audience grew. That edge listed 4,500 to 7,800 kbit/s where the others listed 365, and the bill was 105 to 108% of the cap. It also refused every join.

**Cause.** An edge counted as isolated only without any pop-agent, and as behind only beside a peer that it heard. The ledger counts a cut as saved once any edge has it.

**Fix.** An edge holds the last ceilings only while it hears all other edges, or most of the named edges and pop-agents. Otherwise it answers 503, and the CDN asks another edge or the standby, which follows the newest edge.
It closes the connections of the standby and of a backend whose join it refuses. It stays ready, because [the last site of three looks the same](../site-in-outage.md), and its modules then keep to their held leases.

**Cost.** The standby serves all playlists of a last site. With two sites, or a pool and two pop-agents, it also serves them while a lost site's shards have no leader.

**Limit.** If most edges and pop-agents are on one side of a partition, and the leader with an edge on the other, the first side still holds.

**Test.** `TestEdgeInAMinoritySiteChangesNoListedSegment`.
