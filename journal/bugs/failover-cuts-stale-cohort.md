# A failover cut a stale cohort by several rungs in a fresh region

**Found by** reading `selectMoveRung`, and then shown in the simulator.

**Symptom.** One ISP's players had sent no measurement for 25 s when their PoP died. 27 of them fell by more than a rung, some from 7800 to 730 kbit/s, with ample money and headroom.

**Cause.** The [one rung of a failover](failover-cuts-held-ceilings.md) applied only while the whole region was stale. Otherwise a failover starts low, and counts on a raise that a stale cohort cannot get.

**Fix.** It applies to each cohort without fresh data. The oracle now excuses a deeper cut at a move only if the new PoP costs more or has a `headroom_kbps`.

**Cost.** Such arrivals take more of the new PoP's capacity and headroom.

**Test.** `TestMoveCostsAStaleCohortOneRungWhileItsNeighborsAreFresh`.
