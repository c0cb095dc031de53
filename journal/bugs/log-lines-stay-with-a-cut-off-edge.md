# A reporter kept sending passive players' lines to an edge that was cut off

**Found by** a model-run test of the connectors. One of three edges lost its links to the nodes, and still reached the PoP. The status showed 94 of 180 viewers, and the groups rose to 152% of the PoP's capacity. [Routing the lines](../log-routing.md) had caused it.

**Cause.** An edge claimed the sessions that it had issued whatever its health, and one without peers claimed all. The reporter settles on the first claim, so the successor never got a line.

**Fix.** The claims of an edge that may be cut off are tentative, so the search goes on and a healthy edge's claim wins. A named edge without pop-agents gives its passive players to the peers that have them, as in a pool.
The case now shows 180 of 180 at 84%, with named edges and with a pool.

**Cost.** A session that only an isolated edge claims is searched every 1 to 30 s.

**Test.** `TestOnlyAnEdgeWithPopAgentsSettlesTheRouteOfAPassivePlayer`.
