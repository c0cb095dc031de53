# The loss of a site during a provider's outage

## Problem

`scenarios/sites/site-in-outage.yaml` stalled 12 times as much as the same file without its faults. The goal was twice, also with a site that only sends or receives, a pop-agent that keeps pausing,
and a region without edges.

The history of one run showed why it is all or nothing. Without faults, the modules take 91% of the surviving PoPs' headroom within 3 s. From the third second on, the other players fail over unasked and fill
every window. A module that has no token by then stalls for about 8 s, which is 3 ppm. With the site dead, only 57% of the headroom was used in time:

| Cause | Loss |
|---|---|
| A PoP whose grantor died admitted nobody for 18 s or more. | A third of the PoPs |
| The dead edges' shares of a declared headroom lapsed after 1.5 s, and an agent without its peer kept to half. | Up to half of the others |
| The edges held 60% of the spare headroom, and the dead ones took theirs along. | 20% |

## Options for the grantor

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Each agent grants half at all times | Two thirds of the PoPs lose half, which is the same total. Two processes cannot tell a death from a partition, so they need a third to get the whole. |
| The PoP as the third | It takes 3 to 4 s, changes the reporters' protocol, and a declared PoP sends nothing. |
| A lease from the ledger | Its leader may be in the lost site, and an election takes the 3 s. |
| An edge takes the lower of both agents' grants | Gates and acknowledgements of offers involve only one agent. |
| A majority of named witnesses replaces the edges' shares | A minority must then admit nobody, which closes deployments with two sites. It also needs a safe change of the witnesses, and a duplicated witness breaks it. |
| **A mirror with a reservation, and one witness for each term** | Chosen. It is volatile, names processes by incarnation, and falls back to the takeover. |

The mirror has totals and no accounts, so its size does not grow with the edges. The heir therefore counts all outstanding tokens as spent, and that needs a small stock: 10% in place of 60%.
Its release also replaces the snapshots and claims of a graceful stop. A lease of a share now lasts 4 s, so the whole headroom outlasts the evacuation. The takeover grew from 15 to 17 s for that, and for the standby's bridge.

## What each step gained

Seed 1, in ppm. These runs end at 115 s, so they are about 2.9 times the figures of a whole run, and the reference is about 1,100.

| After | Site dies | Only sends | Only receives |
|---|---|---|---|
| The mirror, the small stock and the longer lease, which were not measured apart | 976 | 30,172 | |
| An edge without most pop-agents redirects its evacuees after 750 ms | | 12,217 | 1,223 |
| A claim begins with a round trip, and a grantor without acknowledgements goes on mirroring | | 5,133 | |
| An edge that confirms no reply gets no tokens | | 2,362 | |
| The redirection is pushed, and the module reports at once after it | | 761 | |

## What failed

- **The small stock made a cut-off site 2.5 times worse at first.** Its edges had evacuated their players from the large stock.
- **An agent that only sends won every term,** and never learned of it.
- **A surge of joiners took 12.6 s in place of 5.** They retry together after 2 s, when the edge has returned the tokens that it got for them. It now keeps them in demand. That left 8.5 s, because all asked for one PoP,
  so a PoP counts as exhausted once those who wait for it would fill it.
- **A tenth of a small `headroom_kbps` is less than one viewer,** so moves lost several rungs. An edge keeps two arrivals at the top rung, if 60% allow it.
- **Taking an edge in a minority out of service** was written and removed. The last site of three looks the same, and must serve.

## A region without edges

An edge could already list several regions. With the neighbor's edges as `backup` servers of the region's balancer, they have its leases and tokens when the players arrive, at twice the batches.
That needed only the balancer in the simulator, as `cluster.standby_edges`. Subscribing at the first request was rejected on paper: premium PoPs need a fresh lease, which takes 1 to 2 of the 3 s.

## Results

Whole runs, in ppm, seeds 1 to 5. Both sides are from before the scenarios declared `headroom_kbps`.

| | 5a9f0395 | With these changes |
|---|---|---|
| No faults | 335, 412, 790, 852, 231 | 410, 458, 713, 626, 225 |
| A site dies | 6,559, 6,028, 7,189, 6,902, 4,543 | 551, 742, 1,192, 1,195, 302 |
| It only sends | 4,223, 3,108, 3,972, 4,897, 2,658 | 558, 770, 940, 843, 400 |
| It only receives | 3,206, 2,627, 3,788, 4,070, 2,264 | 432, 572, 1,166, 949, 308 |
| A pop-agent keeps pausing | 912, 871, 1,078, 1,321, 425 | 361, 413, 649, 642, 234 |

A region without edges, and without standby edges, stalled 69,946 to 80,456 ppm at 5a9f0395. These runs have the declared `headroom_kbps` and the other changes of that time, but not 800cf840:

| | Seeds 1 to 5 | Sum / sum without faults | Worst seed |
|---|---|---|---|
| No faults | 187, 230, 295, 244, 156 | | |
| A site dies | 246, 360, 335, 398, 232 | 1.41 | 1.63 |
| It only sends | 261, 352, 375, 336, 313 | 1.47 | 2.01 |
| It only receives | 228, 329, 364, 377, 222 | 1.37 | 1.55 |
| A pop-agent keeps pausing | 173, 245, 305, 287, 168 | 1.06 | 1.18 |
| No faults, with standby edges | 179, 246, 288, 282, 171 | | |
| A region loses its edges, with standby edges | 199, 273, 368, 396, 190 | 1.22 | 1.40 |

At 44b76510 the sums are 1.36 (a site dies), 1.35 (only sends), 1.29 (only receives), 1.02 (a pausing pop-agent) and 1.21 (a region without edges) of those without faults, and the worst seed is 1.62.
When a site dies, 21% of the joins count as refused, which fits the share whose first request goes to a dead edge and is resent. The 99th percentile of the startup time is 3.4 s in seed 1, against 2.1 s.

Seeds 1 to 5 also guided the changes, so none of them is held out.

## Limits

- From 4 s after the loss of one agent, the other grants half of a declared headroom, less the dead edges' shares. An outage that begins later gets only that. [No protocol avoids it](declared-headroom.md) without closing a minority.
- A deployment with two pop-agents has no witness, so a crash still costs a takeover.
- A grantor that loses its peer and its witness within a second needs a takeover, where it used to continue.
- The simulated module notices a silent edge after 1 s. The real one took 8 to 12 s, and now takes 1.5 s from a report of trouble. That was tested only in its unit tests.

**Tests.** `internal/popagent/mirror_test.go` runs greedy edges against three agents under random faults. Removing any of six guards fails it. 1,000 seeds for each kind of advert found no excess.
