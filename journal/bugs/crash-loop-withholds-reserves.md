# An edge gets no reserves after two short-lived processes (partly open)

**Found by** `steer fuzz`, seeds 15186 and 201747: the edges held under half of the money that they could use in the next window. No joiner was waiting. Seed 15186 had been listed as `killed_edge_reservation`, but its dead processes had only 19% of the cap.

**Cause.** A killed process keeps its reserves for an outage of the ledger. So a process gets none for a minute if two predecessors each ran for less than that. In 15186, one of the two had stopped gracefully, which strands no reserve.

**Fix.** A process whose final request is in the log does not count. A new leader lacks that request, and counts it as before.

**What stays.** Seed 201747 has two real crashes: `crash_loop_withholds_reserves`. Two attempts, each one run of the ledger's model with 200 viewers:

| Attempt | Restarts | Present rule | Attempt |
|---|---|---|---|
| No rule | Both edges every 5 s for 3 min, in a 10 min window | 96.5% of the cap spent | 67.7% |
| Reserves after 15 s | Both edges and the ledger every 45 s, in a 10 min window | 98.1%, lowest bitrate 1,306 kbit/s | 96.9%, 625 kbit/s |

The second was better in some of its 11 other cases, and worse in others. It trades bitrate in a crash loop for bitrate in an outage that follows one, so the rule stays.

**Tests.** Seed 15186 in `failedPlans`; `TestEdgesGetReservesAfterTwoCrashes`.
