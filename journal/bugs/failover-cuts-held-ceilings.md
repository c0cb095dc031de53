# A failover cut a ceiling by several rungs while it could not rise

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** The aggregator was down, and one of two PoPs died for 10 s. 54 of 120 modules fell from 7800 to 2000 kbit/s and stayed there, with ample money, headroom and capacity.

**Cause.** `selectMoveRung` divided the bitrate of such a failover by 3.

**Fix.** It takes one rung. In the same case, the 72 sessions that were cut each lost one.

**Cost.** Arrivals take more capacity. In one simulated outage of a PoP without controllers and ledgers, 7.2% of the viewers were stalled in the first 20 s, instead of 6.2%.
With all of a provider's PoPs down, 18.5% were stalled in the next 20 s, instead of 16.1%.

**What stays.** Each failover takes a rung. The cap, a congested PoP, a shortage of headroom and a short buffer can [still take more](dead-pop-cuts-held-ceilings.md).

**Test.** `TestFailoverLowersAHeldCeilingByOneRung`.
