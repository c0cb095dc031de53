# Fewer messages from steady players

## The problem

In the profile of `scenarios/bench/direct.yaml`, standard players' polls were about 27% of an edge's time, modules' reports 20% and their directives 14%. Each of those is mostly
a system call and the cache misses of a cold TLS connection, so only fewer messages help much. [An earlier trial](connections.md#fewer-packets-neither-kept) had given all players longer intervals, and stalled more.

## What we built

The dispatcher says whether a session is steady: it has completed downloads at its usual rate, has not moved for 8 s, its PoP has 50 modules, and no PoP of its region or link of its ISP is failing.

- **A TTL of 4 s** for a steady standard player. A link that becomes impaired has its PoP reviewed, so that a self-run gate cuts such players before they poll.
- **Two samples in one message** for a steady module. It defers the first sample after a directive. So it sends at 4 and 6 s, and its renewal at 6 s and its timeout at 8 s stay.

## Each change by itself

Three clusters of one edge and 17,000 viewers ran side by side on eight shared cores, three times. Segments are all of the run's network namespace, with handshakes and the control plane.

| Variant | Edge's cores | TCP segments, millions |
|---|---|---|
| Before | 0.394, 0.381, 0.391 | 1.72, 1.72, 1.71 |
| The longer TTL | 0.369, 0.366, 0.363 (-6%) | 1.58, 1.60, 1.58 (-8%) |
| And deferred samples | 0.352, 0.348, 0.348 (-10%) | 1.47, 1.47, 1.49 (-14%) |

The estimates had been 14% and 12%. They assumed that every player is steady and halves its messages. The benchmark spends most of its time in an incident, and a module saves one report of three.

The whole benchmark, with 102,000 viewers on 32 cores, in alternating runs:

| Build | Cores | Of them edges | Stalls, ppm |
|---|---|---|---|
| 5a9f0395, with its own, easier generator | 2.47, 2.32, 2.35 | 1.95, 1.83, 1.87 | 155, 133, 125 |
| 87ba4581, with all log lines | 2.97, 2.77, 2.71 | 2.29, 2.15, 2.10 | 87, 139, 130 |
| 6ba56c65 without long intervals, on another machine | 2.88, 2.65, 3.29* | 2.23, 2.07, 2.57* | 82, 123, 85 |
| 6ba56c65 | 2.44, 3.18*, 3.19* | 1.85, 2.42*, 2.43* | 123, 156, 94 |

\* The machine waited about six minutes of processor time for its host.

The goal of 1.68 cores is missed. Sends are still 14 to 18% of an edge, and nothing else in the players' path exceeds a tenth. Logs, gates, the scheduler, the collector and handshakes take about a third.
The stalls of these 40 s vary too much to show a change of 10%.

## Stalls

Mean stalled ppm in simulation. The first four scenarios are those of `scenarios/field`, cut to 5 minutes, 3 regions and 20,000 viewers. `match` is a two-hour event with 2,500 viewers and no gate.

| Variant | herd | silent-brownout | provider-outage | peering | site-in-outage | match |
|---|---|---|---|---|---|---|
| Seeds | 6 | 6 | 6 | 6 | 6 | 3 |
| Before | 118 | 125 | 176 | 1,204 | 300 | 1,053 |
| The longer TTL | 125 | 133 | 177 | 1,257 | 311 | 1,067 |
| And deferred samples | 121 | 125 | 172 | 1,264 | 312 | 1,046 |
| With the later fixes | 117 | 125 | 176 | See below | 312 | Not run |

The bitrate fell by at most 0.4%, and the bill moved by at most 0.6 points. In `site-in-outage`, standard players stalled 12 to 17% more.
In those six seeds of `peering`, refused joins rose from 2.5 to 4.0%. With the later code and 14 seeds, they were 2.93% without long intervals and 2.99% with them, and stalls were 1,849 and 1,748 ppm.

## What else it costs

A standard player finds a silent edge up to 2 s later, and repeats a failed poll after 4 s. Behind a balancer that ends unacknowledged connections, a deferring module can also find it 2 s later, but still within 8 s.
Players behind a relay do not defer. The first version [cut healthy modules](bugs/deferring-module-cut-as-overdue.md).

## Not kept

| Option | Result |
|---|---|
| Steady only with an unchanged ceiling on an uncongested PoP | 8% fewer reports in `herd`, against 12% without those conditions, and no fewer stalls there |
| No review after a link's impairment | 1,321 ppm in `peering`, against 1,254, which is near the noise |
| A message every 4 s, with a renewal every 8 s | Not built. A module would notice a lost edge after 9 s, and an edge counts a ceiling as expired 2 s before its end. |
| Three samples in one message | Not built. A sample of 4 s is too old for a PoP's window, so its evidence would lean toward trouble. |
| A loop's tick of 25 ms | 0.339 cores against 0.341, in one run |
| The collector at 100% | 0.334 cores, and 245 MiB against 186, in one run |
