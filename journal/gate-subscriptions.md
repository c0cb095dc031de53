# Which gate gets a grant

## Problem

[Each gate got all grants of its PoP](bugs/gate-push-fan-out.md). An edge does not know which server of a PoP a player reaches, and a gate does not know which edge it polls. So one side must tell all of the other, once for each arrival.

## Options

| Design | Outcome |
|---|---|
| A hash of the session selects the gate | Rejected on paper. It dictates the PoP's balancer, and a failover between servers loses the cuts. |
| Push only to a gate that has requested the grant | Rejected on paper. Any edge answers for a recent token, so that is not the edge which will cut, and each arrival would need a search. |
| Each edge keeps all subscriptions of its PoPs | Rejected on paper. Its memory would follow the PoPs' viewers. |
| A directory of sessions, by hash | Rejected on paper: two more hops before a cut, and a third party to fail. |
| Announce the first grant to all gates, which subscribe | Chosen. A PoP has fewer gates than edges, and an arrival needs no request, as before. |

The stream is an HTTP/1.1 upgrade. A peer that ignores the header gets or sends all grants, so either end can be upgraded first. A `POST` in both directions would hang behind a buffering proxy.

## Results

`limits/gate_push_fan_out.py`: 24,000 viewers, 3 edges on one core, and 51 real gates that start halfway. Alternating, on a busy machine, before and at 1017a7b2.

| | Grants/s | Edges' µs per viewer-second, without and with the gates | Gates' cores |
|---|---|---|---|
| Before | 61,700; 58,900; 56,000 | 21.1 to 29.3; 22.5 to 30.5; 23.5 to 31.3 | 2.08; 2.07; 2.17 |
| After | 3,640; 3,540; 3,610 | 23.8 to 27.5; 20.1 to 23.0; 24.6 to 26.9 | 0.13; 0.12; 0.13 |

An earlier run gave 22.9 to 21.6. With 336 gates, as many as the generator has in the largest region at 4 million, one run gave 8,560 grants/s and 20.5 to 22.3 µs, with 1,960 writes a second for each edge in place of 210.
What still grows with the gates is the announcements, most of them for moves, and the heartbeats. Signing once, sending extensions with the heartbeat, and sending that with other grants were not timed apart.

## What did not help

**With three gates, nothing was gained.** In `steer bench` at 34,000 viewers and 2 edges, pushes took 2.5, 2.1 and 2.8% of an edge's profile before, and 2.1, 3.9 and 2.2% after. Routing by session costs what the batched writes save.
The estimate of 8% was a wrong guess. Renewals take 1.0 to 1.4% before, and 1.2 to 2.2% now that the generator asks as a gate does, so they stay on net/http.

**Batched admissions were not built.** One pop-agent admitted 10,000 arrivals a second on 0.9 cores, and 46,000 to 57,000 on 2.1 to 2.2, without TLS. A tenth of that is in its core.

**The generator first applied an announcement one step after the first request,** which was thus decided without a grant. Those three runs stalled for 104, 155 and 119 ppm, against 91, 138 and 92, at 3,812, 3,674 and 3,748 kbit/s, against 3,802, 3,715 and 3,814.
Three runs after the fix, not alternated, gave 153, 100 and 107 ppm, at 3,722, 3,722 and 3,817 kbit/s. So the mean is 12% above that before, and runs of one build differ by 50%: these runs neither show nor exclude a cost in stalls.

## Still open

The Worker asks one edge after another for a session, and the generator does not model that search. Each player process is a gate of each PoP, so at full size the generator has about seven times the streams of real gates.
