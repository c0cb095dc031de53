# The upper bound on QoE

The bound says how much a better planner could still gain, so it has to be both valid and tight.

## Size

Cohorts x access speeds x paths x ceilings is 8,000 x 24 x 21 x 8 = 32 million variables per interval. Two reductions
lose nothing: a provider's PoPs in one region form a pool unless a peering event tells them apart, and, given prices for
the pools and the cap, each viewer class chooses alone. So `clp` solves only a Dantzig-Wolfe master, with one column per
assignment of a region and interval. The reported figure is the Lagrangian dual value, which is a bound at any prices.

Each iteration adds columns at the master's prices, and at 30% and 10% of the way from the best known prices to them.
Before the plant timed segments to their last byte, the four shipped scenarios that I timed took 3 to 15 s. Generated seeds 1 to 30 all reached a gap below 0.0005, in 3 to
174 s with a median of 12 s.

## The player's own limit

A bound from capacity and money alone would give every viewer any rung, but a player never exceeds 0.8 x its estimate.
The model simulates that rule on an uncongested link, for each link rate, RTT and device, with the scenario's noise or
traces. A ceiling can only lower the estimate, since smaller segments lose more to the RTT. Where nothing else binds,
`static` is optimal, and a test requires it to come within 1.5% of the bound, stall penalty aside.

Wrong guess: the test first compared the QoE of playing time alone, and a run with traces exceeded the bound by 0.0005.
Stalled viewers are the slow ones, so leaving out their time raises the mean. The bound is on all viewer time.

A viewer could in principle build its estimate on a fast path and spend it on a cheap one, or end the run with an empty
buffer. Covering the first means giving every viewer its best path's speed on every path, which would hide the cost of a
peering failure. Both are stated as assumptions instead.

## The warm-up

The warm-up counts against the cap and not toward QoE, so the optimum spends nothing in it. On `steady` that is worth
0.075, or 3% of the bound, and no policy can have it, because the roles do not know of the warm-up. Dropping it would
make the figure no longer a bound. The tool prints both: 2.512 strict, and 2.437 for the best plan that values the warm-up
like any other time.

## The shipped scenarios

These are from `steer bound`, in the ideal world.

| Scenario, seed 1 | `qoe` | `paced_qoe` |
|---|---|---|
| `steady` | 2.512 | 2.437 |
| `herd` | 2.512 | 2.435 |
| `silent-brownout` | 2.472 | 2.423 |
| `provider-outage` | 2.346 | 2.294 |
| `peering` | 2.493 | 2.415 |
| `kickoff` | 2.435 | 2.405 |
| `real-traces`, recorded sessions | 2.504 | 2.427 |
| `stale-controller` | 2.546 | 2.435 |
| `budget-partition` | 2.345 | 2.302 |
