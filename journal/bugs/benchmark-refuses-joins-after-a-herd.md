# The benchmark of shared playlists refused 8 to 15% of the joins

**Found by** model-run benchmarks of `scenarios/bench/shared-playlists.yaml` on real processes. Its simulation refused none.

**Cause.** The comparison had one seed. Of 30 simulated seeds, 12 refuse 5 to 24% and the others under 0.6%, so the real processes do not differ.

The scenario has two PoPs without gates, and one loses 85% of its capacity. In seed 27, the other's `headroom_kbps` is 10.1 million. From 34 s, the edge directs 6.1 million there, and players that fail over unasked bring 4.8 million.
The window is then full, and every joiner waits from 40 to 48 s, when the evacuees leave it. The measured part of the run is 40 s long, so each second of that is 2.5% of its joins. A run on real processes that refused 5.5% had 14.3 million in one window. Whether a seed fills the window depends on how many players time out.

**No fix.** The promise of headroom forbids those joins, and no third PoP has room. Nothing limits the unasked failovers without a gate, and a smaller share for the directed evacuees would turn them into unasked ones, after a stall.
The scenario measures the cost of playlists, and keeps its incident, which changes the groups' ceilings.
