# Placement of shards and aggregators

Each replica went to the least loaded controller, with rendezvous order as a tie-break. The balance was exact, but one more
controller changed the ties of all later shards, and each moved replica copies an audit log.

Now a shard takes controllers in rendezvous order, skipping those above a load limit. The table has the replicas moved by
adding / removing one controller, as the mean of 20 sets of names in three sites, and the most replicas on one controller.

| Controllers, shards, replicas | Necessary | Least loaded | Limit 105% | 110% | 115% (chosen) | 125% |
|---|---|---|---|---|---|---|
| 10, 50, 5 | 22 / 25 | 79 / 78 | 29 / 29 | 26 / 28 | 24 / 28 | 23 / 27 |
| 30, 50, 5 | 8 / 8 | 75 / 78 | 11 / 20 | 18 / 11 | 9 / 11 | 8 / 10 |
| 30, 200, 3 | 19 / 20 | 106 / 101 | 26 / 39 | 23 / 33 | 21 / 28 | 19 / 24 |
| 60, 750, 5 | 61 / 62 | 1,716 / 1,671 | 86 / 92 | 71 / 77 | 65 / 71 | 59 / 62 |
| Most replicas in the last row (mean 62.5) | | 63 | 66 | 69 | 72 | 79 |

The cost: a new region used to move nothing, and now moves some replicas when it raises the limit (7.5 of 600 in the worst
layout).

Not built: replaying the addition of the nodes in file order, each taking its exact share. That is minimal for a node
appended at the end, but removing one from the middle renumbers the rest.

Replicas are balanced by count, so that a change of load copies no log.

## Aggregators by shard

One aggregator took all events of a region: 4.8 million a second for the largest region at 60 million viewers. A summary was already
per shard, with its own reach table and join rate, so partitioning by shard loses nothing that the planner pools. The edge keeps a queue per
shard. The best of six alternating runs on a busy machine: 26 ns per report in the forwarder before, 23 ns after with 16 shards, and 239 ns
for the whole report both times.

The first version placed each shard by itself, and streams multiplied. The figures below count periodic messages from the generated
layout of 60 million viewers on 509 nodes, in thousands a second, at sender plus receiver. They are computed, not measured.

| Step | Events | Heartbeats | Players' requests | All |
|---|---|---|---|---|
| By region, with a region skew of 0.7 | 31 | 115 | 36 | 355 |
| By shard, skew 1, three edges per region | 187 | 157 | 111 | 684 |
| A region's shards share aggregators; followers get every third heartbeat; the largest region has 54 edges, not 81 | 59 | 73 | 78 | 410 |

The three changes of the last row went in together, but each of the first two affects only its own column.

## Following the load

| Option | Verdict |
|---|---|
| Measured audiences in place of `expected_viewers`, as versions of the settings | Not built. It fills the history, a rollback would undo it, and one change can move both aggregators of a shard. |
| A second versioned object in the ledger | Not built. An edge with an empty disk and no ledger would send events where nobody asks for them. |
| The shard commits its aggregators and names them in each batch; the ledger only advises | Chosen. Consumer and producers agree through the batch, and the balancer has no state to lose. |

On the rates of the 60-million scenario with 66 aggregators, the busiest starts at 1.97 times the mean, because the operator's estimate says
nothing of ISPs. One round of 51 moves takes it to 1.16, and nothing moves after that. Silencing 7 aggregators costs 179 moves, and their
return 54. In the closed loop, a surge on one of six aggregators goes from 1.64 to 1.23 times the mean in 3 moves, with no late batch.

**A wrong guess of the first design: leaders were balanced by viewers.** A leader's work does not depend on them. It plans cohorts and sends
leases to edges, so balancing by viewers gave one controller a few large shards and another many small ones. The weights of that work (16 per
planned cohort, 64 per message, 1 per lease sent) are estimates from the planner's benchmark and the cost of a message. Controllers already
exchanged the count of their leaderships, and now exchange this load. Each considers one shard a second; offering all at once would
bury a returning controller.

On `herd` with 50,000 viewers and seeds 1 to 3, QoE was 2.408, 2.406 and 2.408 before, and 2.408, 2.406 and 2.407 after. The stall ratio was
3.9, 6.7 and 5.9e-7 before, and 4.6, 4.7 and 5.4e-7 after. Two leaderships move once, at 30 s, which shifts their rounds by 50 ms.

## Cohorts and shards

ISPs are dealt to shards in turn, so shards have equally many cohorts, which is what a controller pays for. Their audiences differ: with 100
ISPs of Zipf sizes, the largest of 3 shards has 43% of the region, and the largest of 16 has 22%, of which one ISP is 19 points. More shards
cannot lower that, and each one costs messages to every edge, so generated layouts stop at 16. Dealing by size was not built: a cohort's sequences
live in its shard's log, and the aggregators absorb the difference.

## Correlated layouts

Each site was assigned alike, so equal positions backed each other up. With three or more nodes of a role per site, duties are now shuffled within
each site, and every region has edges in all sites. Smaller layouts are unchanged, since with 4 edges in 3 sites two would carry a third of the load each.
Killing every tenth of 510 machines now takes all edges of 0 to 2 regions and both pop-agents of 0 to 38 PoPs, depending on the offset. It was 11 and 132.

Pop-agents took consecutive regions in equal numbers, so at skew 1 three of them had the six largest regions, with 367 peers and 2,900
messages a second. Ranges of equally many edges give at most 158 and 1,050.

## Cells: not built

A region of 54 edges and 16 shards is the largest of the 60-million scenario. On real processes with one thread each, 63 edges and 700,000
viewers, the busiest edge took 0.06 cores, aggregator 0.08, pop-agent 0.08 and controller 0.10, with a decision latency of 1,304 ms at p99.
Those are the costs of the peers. The full audience adds an estimated 0.08 to an edge and 0.1 to an aggregator, so no role needs cells.
With the full 9.5 million viewers in that region, 70 s in the simulator broke no promise, and stalled under 0.00005% of the time through the loss of
85% of its largest PoP.

Two loads do grow:

- **The ledger** hears every node and shard, by design: a quarter of a core at 509 nodes, and linear beyond.
- **A relay that sends to every edge** makes requests grow with the square of the region. With 71 player processes and 54 edges, that is
  38,000 requests a second, which at 100 µs each cost about as much as their reports. Player processes now start their sessions on about eight edges, which is the
  only part of a cell that was needed. Players who fail over still pick any sibling.

A controller's peers are bounded by its 60 replicas, but approach that bound slowly: with equal regions, doubling a cluster from 347 to 689
nodes takes the busiest controller from 2,060 to 2,500 messages a second, an edge from 450 to 500, and leaves a pop-agent at 580.

Four runs with the large region on a shared machine were invalid, because the load generator got too little processor time. The one with 11
million viewers fell 64 s behind, and its arrivals, which are dated by the true clock, broke the headroom check twice.
