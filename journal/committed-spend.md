# What counts as committed

## The problem

The brief promises that committed spend never exceeds the cap, but `committed_dollars` passed it in 8 of 100 fuzz seeds, and reached 124% on real processes without a fault. The allocation fills the cap with
slices. The status added the newest estimate of the audience to those, and any rise of that estimate was an excess: overhead, a session at two edges, a failover behind a late meter. The invariant's check
missed it, because both of its sides had the new estimate.

## Options

| Option | Result |
|---|---|
| Limit the figure to the cap | Not built. It would hide a real excess, such as a lowered cap. |
| Leave room for rises of the estimate | Not built. Overhead has no bound, so no room suffices. |
| The commitment grows by the seats that joiners take, or in a round in which the promise holds with the growth | 7 of 130 seeds still failed, now with players without a gate checked too. The bound of the past spend accrued the forecast. |
| The same for the past: a forecast is committed only as a meter shows it | 6 of 150. An account's seats can rise at an acknowledgement, if its joiners had none. |
| The same for the sum of the seats and the audience | None of 2,000, apart from restores. Chosen. |

The allocation reserves the forecast as before, so no viewer's bitrate changes. `overhead_dollars` shows it. Five players that ignore their ceilings commit 0.88 of the cap, and were 1.5 to 3.

## What the traces found

| Symptom | Cause | Fix |
|---|---|---|
| The bound was up to 6% too low for two steps | After a long outage, hundreds of joiners took new seats, with full buckets. The bound had only their rates. | A rise of the seats adds its tokens. |
| A new shard leader reported no seats for a cut-off edge | They were soft state. | The shard's record has their sum. Counting restarted edges too stranded money (seed 1597), so it has a Bloom filter of the names. |
| Seed 908: 0.6% over the next window's cap | Edges gave out their seats while the shard was down, and then restarted. The new leader dropped those seats when the successors asked, and the ledger took the growth for the return of silent sessions. | Those seats count for 75 s, as they do without a change of leader. Keeping them as long as a paused player's would be exact, but a kill of all edges then left 15% of the seats unused for 20 min. Even 40 s more added 18% to the floors under repeated restarts. |
| Seed 1390: joiners waited 20 s after a pause of all edges | 330 sessions reported at several edges, as 580. The surplus counted as returns, and its end gave the floors of departed sessions a new idle time. | A rise beyond the recent peak is a return only after 10 s, and keeps the silent floors meanwhile. A shorter return above the peak renews nothing. |
| Up to 7.6% over the cap after 5 of 48 restores | The rebuilt bounds overlap: a joiner counts beside its seat, and an unknown spend beside the slices that were left of it. | The lost log kept the promise too, so the excess is reserved, but not committed. Lowering the bound of the spend instead would sell money twice once a lost slice ends. The oracle no longer excuses a restore. |
| Passive players that left a late meter counted twice for over 3 min | The prompt meter showed the rise before the late one showed its stop, and only later rises were shifted. | A stopped meter also takes the rise since its last reading, so the overhead ends with its delay. Until then the readings equal those of replayed URLs. |
| The removal of a gate reserved 1.23 of the cap | The manifests count at once, beside slices that the shards still hold. | None: it ends within 8 s. |
| Passive players behind a gate had two floors for 3 min after a change of edge | The first edge counts them for a minute, and a surplus was adopted after 10 s. | Up to half of the passive floors wait 70 s. Doing so for all gated floors missed second tabs. |
| Players that report less than they download sent everyone to the lowest rung at a window's start | Their paid bytes were in the offset, which outlasts a cut of the grants, and then counted as overhead of 0.65 of the cap. | Overhead is at most what the meter has just shown beyond the grants of the same time. Subtracting the grants' recent peak instead hid real overhead for 40 s. The lowest bitrate is 1,127 kbit/s, not 404. With meters 30 s late it is still 365, because the charges have both the grants and the offset. |
| Seed 949: a grant without credit after a cut of the prices | The oracle ignored an earlier grant, which a raised floor had paid for, because its edge had never asked for credit. | The oracle checks those grants too. |
| Seed 493 with pools: 2.5% over a lowered cap | The cap had been raised again half a second before. The oracle read the settings after its check. | It reads them first. |
| Seeds 919 and 1866: a raise without the ledger | As in [17578](bugs/open-edge-seeds.md): one edge pushes a cut, and up to 200 ms later another answers a report of the same socket. | None. |
| 23% of a cap unspent with a silent PoP and a cut-off edge | Not the missing refunds, as assumed: that edge's viewers play the lowest rung, and all others the highest. | None. |
| A bill of 103% after an edge was cut off for 5 s during a pause | Its joiners' reports preceded their arrivals, and counted as returns. The arrivals then lasted only 40 s. | Arrivals that follow a return within 10 s last as long as a paused player. Open if the edge dies first, or if other joiners arrive meanwhile. |
| Seed 2390: 0.03% over the cap | A counter hid 7 s, whose money was sold again. | None: a rising counter is trusted. |
