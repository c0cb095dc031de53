# Routing log lines

## The problem

The reporter sent every line to every edge of its PoP, and each edge parsed and verified a line before it ignored it. At the largest PoP of 4 million viewers, 500,000 lines a second,
an edge that used none of them [took 0.8 to 0.9 cores](bugs/log-fan-out.md), and more edges did not help. The load generator hid this: it sent a line for each segment of 40% of the viewers, straight to the session's edge.

## Which edge has a session

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The edge that issued the token | Behind a balancer, the backend and the player reach different edges. After a failure it is always wrong. |
| The edge that the gate knows | A PoP may have no gate, or 17 of them. |
| A hash of the session, and a relay among the edges | The members of a pool have no links to each other. |
| Each edge publishes its sessions | The successor of a lost issuer learns of a passive player without a gate only from its lines. |
| Send an unknown session's line to all edges, and learn from the replies | It costs 2 µs and 330 bytes at each edge. On a declared PoP, a line in two different bodies turns the exact sum into an estimate. |
| **Look the session up at all edges, and then confirm it with one** | Chosen. A lookup is 17 bytes, or about 135 for a passive player. It needs no signature, and is no spend. |

The confirmation every 2 s replaces a list of ignored sessions in the reply to the lines. That reply does not come while the ledgers are down.

An edge that a gate has asked keeps a session for 45 s, although its player may poll another by then. Such a claim is `tentative`: the edge gets the lines, and the search goes on.
A session that no edge owns is searched at an eighth of that time, from 1 to 30 s. A PoP's searches take at most 1 MB/s at each edge, so a restarted reporter finds 100,000 sessions in about 5 s, by calculation.

## Which lines

- None of a module, which reports the same requests itself. A token of a module whose player does not run it loses its log's telemetry.
- A line with an error, a video's values, or any state but playing is always shipped. "One line of a session for each interval" would lose the stall that a player marks on one request only.
- A successful audio or playlist line is shipped only after 2 s without another.
- A declared PoP ships every line, because its log is spend and may stand in for its counter. Lines without an edge go to any, and a failed body goes unchanged to another.
- The newest line that was left out goes to any edge once a second, unless one as new was shipped. I first missed this: `steer check-provider` waits for the line of a session that no edge owns.

A commercial CDN posts each line to one edge anyway, so that edge's work follows the region's viewers divided by its edges. A sender that still posts to every edge with `replicated=true` costs what it did.

## Counts

A reporter has no metrics port, and a PoP is often not the operator's to scrape. So it tells one edge of its counts every 5 s. A count whose reply is lost is repeated, and then counts twice.

## Measurements

All ran on four cores of a busy machine. A real reporter followed a log of 500,000 lines a second:

| Sessions | Reporter | An edge parses, a second | It uses | Its cores | The reporter's |
|---|---|---|---|---|---|
| Modules, 2 edges | 5a9f0395 | 370,000 to 445,000 | 0 | 0.8 to 0.9 | |
| | Routed, two runs | At most 1 | 0 | 0.01, 0.02 | 0.26, 0.36 |
| Passive players with only video lines, 4 edges | 8df19cb2, one run | 207,000 | 50,000 | 0.62 | 0.64 |
| | Routed, one run | 120,000 | 120,000 | 0.34 | 0.77 |

`scenarios/bench/direct.yaml` ran with 30,000 viewers for 75 s, three times each in turn, on the same nodes. The generator wrote 3.0 million lines, and lost none. A build that we did not keep had the generator of the first row.

| Shipping | Cores of the six edges | Stalls, ppm | Cores of the two generators | Their lag, ms |
|---|---|---|---|---|
| To every edge | 1.27, 1.26, 1.22 | 123, 87, 90 | 0.67, 0.66, 0.65 | 894, 147, 152 |
| Routed | 0.99, 0.85, 0.95 | 92, 98, 130 | 0.67, 0.60, 0.66 | 309, 74, 67 |

The gains of the selection and of the routing were not timed apart. In a run with three edges, one edge's counters had 89% of the reporters' lines as unneeded, 10.5% as delivered, and 0.4% as unattributed.
With two of the six edges paused for 30 s and the ledger's leader killed, 2,333 and 2,684 of 4.5 million lines were lost in two runs.

## What remains

- The reporter parses every line on one core, which limits it to 1.1 to 1.5 million lines a second (`BenchmarkAddLine`, on a busy machine).
- A session's first line on a PoP waits for the next flush after its lookup, 250 ms. A session that changes its edge loses the lines until the old edge disowns it, 6 s after its last poll, and one more.
- The generator has one router for each process and not for each PoP, and searches only its own regions' edges. At 4 million an edge gets about four times the lookup requests of real reporters, for a third of the sessions.
- The generator's commercial stream is in the format `steer`, and names its PoPs. It omits the lines of sessions that end within the 30 s of its delay.
