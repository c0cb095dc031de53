# An edge that lost one pop-agent stayed ready, and admitted nobody to its PoPs

**Found by** a model-run test of pools under load and faults.

**Symptom.** The link between one of two members and a primary pop-agent failed, and the other PoP was drained. The member refused 40 of 40 joins, left its viewers on the drained PoP, and passed `/readyz`. A named edge has the same fault with a PoP that reports.

**Cause.** An edge's health had one flag for all pop-agents, which any answer set, even a standby's without any headroom. The headroom stays with the agent that the other edges reach.

**Fix.** The health lists the PoPs whose grantor the edge reaches. An edge gives way if at least half of the edges that serve all its regions have more of them. If fewer do, it stays ready, and redirects only the sessions that need a move and get no token: otherwise a fault of one agent's links could send a whole region to one edge.

**Test.** `TestEdgesThatLackAPopAgentGiveWayUnlessTheyAreMost`, with one to four of four edges cut off, as members and as named edges.

**Cost.** A health message grows by one or two bytes for each PoP. While half of the edges give way, the others carry twice their load.
