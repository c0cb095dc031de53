# Every edge parsed every log line of its PoPs

**Found by** a model-run test of the limits. At 500,000 lines a second, an edge that used none of them parsed 370,000 to 445,000 on 0.8 to 0.9 cores. The reporter dropped the rest without a word.

**Cause.** The reporter queued all lines for all edges, with one request in flight to each, and a full queue discarded its batch. The load generator sent each line straight to its session's edge.

**Fix.** The reporter [routes each line](../log-routing.md) to one edge, with up to 48 requests in flight, and counts each line's outcome. The load generator writes all lines, and uses the same router.
In the same case, an edge now parses 1 line a second on 0.01 cores, and the reporter takes 0.26 cores.

**Cost.** A new endpoint, so edges must be upgraded before reporters. A session's first line on a PoP is 250 ms later, a module's lines no longer steer, and a session that changes its edge loses a few seconds of lines.

**Tests.** `TestEdgeGetsOnlyTheLinesOfItsOwnSessions`, `TestLinesFollowASessionToAnotherEdge`, `TestEachLineOfADeclaredPopReachesOneEdge`, `TestRoundTripDoesNotLimitTheRate`, `TestEveryLossIsLoggedAndReportedOnce`,
and `TestLookupNamesTheSessionsWhoseLinesTheEdgeUses`.
