# A failover takes what is left of a PoP's headroom

**Found by** an independent model-run test of the core, with [the same cut at a drain](drain-cuts-held-ceilings.md).

**Cause.** An arrival's ceiling counts against `headroom_kbps`, and a cohort without fresh data cannot rise again.

**Tried.** A failover that waits, as a drain does, for tokens that cost at most one rung. We simulated 2,000 modules without aggregators, and the death of one PoP, with three seeds.

| Wait | Cuts of over one rung | Stalled time in the next 20 s, in ppm | Later bitrate in kbit/s |
|---|---|---|---|
| None | 215, 78, 283 | 43, 143, 41 | 3156, 2568, 2463 |
| Up to 1 s | 173, 40, 200 | 193, 87, 151 | 3520, 3219, 2943 |
| Unlimited | 184, 45, 118 | 137, 163, 314 | 3521, 3230, 3315 |

The unlimited wait passes the test, and both give more bitrate. But most of the cuts remain, and the stalls double or worse, so neither was kept. We did not trace the remaining cuts.

**Fix.** The promise comes before the stalls of this double fault, so a failover now waits as a drain does. The first attempt left another cut: the edge lowered a waiting session
to the lowest rung on its dead PoP, and the move kept that. A session without fresh data now keeps its ceiling there. The table was not measured again.

**Test.** `TestFailoverWithLittleHeadroomLowersAHeldCeilingByOneRung`.
