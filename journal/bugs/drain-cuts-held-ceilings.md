# A drain cut the ceilings of a cohort without fresh data by several rungs

**Found by** an independent model-run test of the core, whose load showed such cuts at moves to PoPs with `headroom_kbps`.

**Cause.** A move took whatever bitrate the edge's admission tokens still had, down to the lowest rung. A stale cohort cannot rise again.

**Fix.** A drained session of such a cohort waits for tokens that cost it at most one rung. It waits for no more than the PoP has recently had free, so a small `headroom_kbps` blocks no drain.

**Cost.** Such a drain is slower while joiners use up the headroom. That was not measured.

**The same at a failover:** [`failover-without-headroom`](failover-without-headroom.md).

**Tests.** `TestDrainWithoutTelemetryWaitsForTokensThatCostAtMostOneRung`, `TestFailoverWithLittleHeadroomLowersAHeldCeilingByOneRung`.
