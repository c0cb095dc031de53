# Rival policies and tuning

## Problem

A gain over a weak rival proves nothing. `reactive` and `bandit` must be the best that their kind can be behind the same guards.

## What the rivals get

They share the summary, the lease format, the deadbands, the operator's limits and the pacer with `mpc`. They differ in
`strategy.decide`, and at the edge, where they move a session after an error and ignore pooled evidence and PoP signals.

Choices made in their favor:

- `reactive` has Edge Fabric's utilization detour and also a multi-CDN switch's thresholds on errors, stalls and throughput, per
  PoP and per ISP and provider. It runs every second, where Edge Fabric runs every 30 s.
- `bandit` borrows from the ISP and the shard, because the median cohort has 2 viewers at an audience of 100,000. Its reward
  includes throughput and price, and its split is weighted by capacity, which Pytheas does not know.
- Both have a tunable premium ceiling. With the same ceiling on all paths, an outage would exhaust the cap.

One choice against them: the bandit's discounting is cut off after 3 s beyond the summary's window, because an exponential average
breaks the freshness promise.

## The search

`study tune` is an evolution strategy with mirrored samples over every parameter and the planning period. The objective is the
same for all three policies: QoE - 0.02 ln(1 + stall_ratio / 1e-5). Each policy got 10 independent searches of 9 candidates and 3 to 5
generations (a time limit ended some early: 43 generations in all for `mpc`, 47 for each rival). Each search used 3 shipped scenarios and
2 generated ones, at 25,000 viewers, with generator seeds and plant seeds from 1000. The three took 76 core-hours together. The default
is the mean of the 10 results. Results were first reported on generator seeds 1 to 30, and since the second search on 31 to 60, with plant seeds 1 to 5.

| Policy | Before, 9 shipped scenarios: stall, qoe | After | What moved |
|---|---|---|---|
| `bandit` | 0.00072, 2.204 | 0.00051, 2.234 | Twice the weight on throughput, half the switch gap, more exploration. |
| `reactive` | 0.00040, 2.191 | 0.00063, 2.204 | A shorter hold, a faster return, lower utilization thresholds. |

These are single seeds at 25,000 viewers, and a correction of the plant's throughput samples lies between the columns, so the table
overstates the search's own gain. Within the searches, `bandit` gained up to 0.11 in its first generations and `reactive` up to 0.05.
All searches ended at a failover after one error, and at periods whose mean is 0.9 to 1.0 s, so the default period stays.

The search helped `mpc` least: in most generations no candidate beat the mean. It did show that a joiner should start at the lowest rung, and
that the buffer rule was too strict.

## The second search

`mpc` was developed further with about 24 core-hours of simulation ([qoe-gap.md](qoe-gap.md)). The rivals first got what is not specific to
it: small first segments, a low rung after a move, and faster departures from expensive paths. Each then got 14 searches
(`search.sh`, indices 31 to 71), of 65 generations and 25 core-hours for `reactive`, and 66 and 26 for `bandit`.

The table is on 26 scenarios of the tuning set at 36,000 viewers, whose generated ones this search did not use.

| Step | `bandit`: stalls in ppm, QoE | `reactive` |
|---|---|---|
| Before | 388, 2.196 | 371, 2.182 |
| Ported changes | 232, 2.200 | 196, 2.174 |
| Mean of the searches | 178, 2.194 | 198, 2.185 |
| Twice that step, the new defaults | 176, 2.194 | 147, 2.199 |

A mean of short searches falls short, so the step was doubled. Compared in pairs on 29 or 30 scenarios, that has the best objective: +0.005 for `bandit`
and +0.027 for `reactive`. A third step in the four parameters of `reactive` that moved most loses 0.004. The last two rows ran at the searched
periods, 0.88 to 1.06 s, and the default stays at 1 s. `reactive` now stops arrivals at 81% load, and detours above 87%.

## Limits of the comparison

- `mpc` had no second search. Its defaults are the searched means, adjusted by single-parameter runs on the tuning seeds.
- The shipped scenarios were tuned on, with other plant seeds and a smaller topology. Only the generated ones are held out.
- Most of the gap is not in the planner at all. It comes from acting before the first error and from standby headroom, which the
  published rivals do not have. A rival that was given both would come much closer.

## What the rivals taught

Twice the untuned `bandit` beat `mpc`, and both times it exposed a fault. It kept viewers local where `mpc` scattered them, and it kept
load even where `mpc` filled the cheapest provider and lost its headroom. Both are in the other entry.
