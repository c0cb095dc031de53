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

Replicas are balanced by count, so that a new `expected_viewers` copies no log. Leaders and aggregators hold only soft state,
and are placed heaviest first. After a failover a leadership returns only to even out the counts, so the balance by audience
is then approximate.
