# The controller for the field world

This replaces the controller of [predictive-controller.md](predictive-controller.md) and the baselines of [baseline-policies.md](baseline-policies.md).
[The manual](../docs/control.md) has the design and the main tables. Triples below are excess stalls in ppm / kbit/s / QoE.

## Targets

| Target | 8 shipped incidents | Generated |
|---|---|---|
| Stalls at most 1/20 of `static` | Missed: 1/17 | Missed: 1/6.2 |
| At most 1/10 of the old controller | Missed: 1/6.3 of 877 / 3,569 / 2.013 | Missed: 1/6.8 of 710 / 3,496 / 1.924 |
| At most 1/2 of `bandit` | Missed: 145 against 279, on 20 runs | Missed: 104 against 137 |
| No lower bitrate than `static` | Missed: -3.4% | Missed: -8.1% |
| Recovery at most 1/10 of `static` | Met: 1/18 | Missed: 0.76 |
| QoE 0.15 above `static`, and nowhere below | Missed: +0.076, below in 3 | Missed: -0.175, below in 19 |
| QoE above `reactive`, with no more stalls | Equal QoE, half the stalls | -0.011, 0.9 of the stalls |
| Full horizon against one step, tuned again | Met: 140 against 152, at -0.002 QoE | Not run |

- **One broken promise.** `scenarios/field/peering.yaml`, `mpc`, seed 3, 100,000 viewers: "alpha-r04-2 received 1 viewers in the 10 s from
  405699 ms, and advertised 0 at 400700 ms". Not diagnosed. No other run of the three guarded policies in these studies broke one.
- **Incomplete runs.** The batch had a timeout, which cut the slowest runs. 81 of the 90 generated cases (28 of 30 scenarios) finished for all
  policies, and only those count. Three shipped runs of `mpc` were repeated with the same binary.
- The old controller is commit dcb4263 with the player corrections of 6820cb9, so it also has the old budget.
- Sweeps, as means over six scenarios: QoE rises with the cap (1.634, 2.012, 2.173, 2.325, 2.361 from 0.5 to 2) and with capacity, and is above
  `static` at every point. 100 edges give 157 / 3,638 / 2.169 (16 of 18 runs). Single scenarios are below `static`, as `kickoff` is unchanged.
- Only basic CDNs miss the 1/5 of `static` (0.29). With 10% misreporting, the truthful players have a QoE of 2.200, and all have 2.173 without.
- `steady`: start-up p99 2.0 s against 2.3 s, and 1.12 times the switches. `tools/study/hour.yaml` (8,000 viewers, seed 1) spends 98.7%.
  The incidents have a quarter of the ungated excess arrivals of `static`, though `budget-partition` has 0.88 and `stale-controller` 1.18.
- `BenchmarkPlan` takes 82 ms for 8,000 cohorts on a loaded machine, and 100 ms if all leases change. Decision latency p99 is 1.18 s.

| Scenario | `mpc` | `reactive` | `static` | Old controller |
|---|---|---|---|---|
| `steady` | 65 / 4,037 / 2.290 | 113 / 4,110 / 2.298 | 1,272 / 4,222 / 2.281 | 486 / 4,050 / 2.204 |
| `herd` | 71 / 3,945 / 2.267 | 158 / 4,028 / 2.270 | 1,469 / 4,083 / 2.224 | 498 / 3,946 / 2.172 |
| `silent-brownout` | 77 / 3,688 / 2.196 | 227 / 3,790 / 2.198 | 2,302 / 3,714 / 2.066 | 715 / 3,659 / 2.065 |
| `provider-outage` | 196 / 3,205 / 2.040 | 1,626 / 3,241 / 1.994 | 4,630 / 2,511 / 1.639 | 5,776 / 3,194 / 1.742 |
| `kickoff` | 47 / 3,537 / 2.158 | 48 / 3,544 / 2.159 | 1,676 / 4,124 / 2.208 | 268 / 3,214 / 1.959 |
| `peering` | 382 / 3,934 / 2.246 | 451 / 3,998 / 2.254 | 3,307 / 4,056 / 2.147 | 1,093 / 3,914 / 2.136 |
| `real-traces` | 489 / 3,917 / 2.212 | 620 / 4,013 / 2.218 | 2,767 / 4,077 / 2.155 | 1,132 / 3,890 / 2.108 |
| `stale-controller` | 163 / 3,620 / 2.150 | 361 / 3,695 / 2.150 | 1,846 / 3,877 / 2.179 | 729 / 3,857 / 2.132 |
| `budget-partition` | 95 / 2,826 / 1.909 | 97 / 2,857 / 1.935 | 2,427 / 3,253 / 1.947 | 702 / 2,880 / 1.791 |

### Why the generated scenarios miss

Five of the 19 were examined after the evaluation, with 6,000 viewers. All five have a provider without a gate. In 32, standard and passive players
get 990 kbit/s and modules 5,068, with 55% of the cap spent. 49 and 50 are alike. Lifting the controller's own limits (`manifest_ratio=1.5`,
`fixed_ratio=1.2`) changes nothing, which leaves the budget's reservation for the manifest. In 40 and 44, joins are refused for minutes.
`manifest_ratio=0.3` takes 44 from 6,955 to 186 ppm. The tuning set hid this, because the
search compares a policy only with itself. This is the largest remaining loss. The other 14, and `steering-loss`, were not examined.

### The ideal world fell

| Scenario, seed 1 | QoE before | After | Excess stalls after, ppm |
|---|---|---|---|
| `steady`, `herd`, `kickoff` | 2.419, 2.411, 2.285 | 2.410, 2.391, 2.267 | at most 10 |
| `silent-brownout`, `peering` | 2.339, 2.383 | 2.330, 2.367 | 80, 37 |
| `provider-outage` | 2.201 | 2.023 | 4,022, from 0.7 |

The earlier figures are means of five seeds. The old outage figure relied on idle standby viewers, which inflated the premium PoPs' adverts.

## What each mechanism gains

Six shipped scenarios, 25,000 viewers, three seeds, before the two deletions below. Each row removes one mechanism.

| Without | Result | Note |
|---|---|---|
| Nothing | 129 / 3,630 / 2.172 | |
| The predictive planner (`reactive`) | 271 / 3,699 / 2.168 | |
| Gates | 412 / 3,573 / 2.111 | |
| The adverts' lifetime and bitrate fields | 236 / 3,620 / 2.156 | |
| Pushes (modules poll) | 148 / 3,637 / 2.172 | Measured after the deletions. |
| The price of a loss | 191 / 3,645 / 2.169 | |
| The horizon, not tuned again | 135 / 3,639 / 2.172 | 21 moves per hour, against 13. |
| Cuts between plans | 137 / 3,639 / 2.173 | |
| Alerts on a falling target | 132 / 3,634 / 2.173 | Kept: 102 against 92 ppm with 30% less capacity. |
| Making headroom | 126 / 3,629 / 2.173 | Kept: 709 against 644 ppm with basic CDNs. |
| The cut after a missed poll | 131 / 3,634 / 2.174 | Kept: about 0.02 QoE with only standard players. |
| The forecast of flows and admission windows | 128 / 3,634 / 2.173 | This was the second formulation. Deleted: at most 5% in five adverse worlds too. |
| The cut for an overdue segment | 131 / 3,630 / 2.173 | Deleted. An earlier cut traded 10% of the stalls for 0.005 QoE. |

## Attempts

Stalled time was attributed to player kind, provider and cause, in five-minute scenarios with 8,000 viewers. Figures are ppm.

| Change | Effect |
|---|---|
| Size of the newest segment in place of the mean size | Kept. The first version had 385 in `steady`, and 480 switches per hour. |
| A bounded loss price, and no joins on a failing PoP | Outage 2,014 to 1,138 |
| Making headroom, and a limit on the capacity estimate | Outage to 290 |
| No backoff while the link is at fault, and a set of banned paths | `peering` 3,299 to about 1,900 |
| Overdue segments as evidence | Outage with only standard players 8,266 to 965. Failure detection keeps this evidence. |
| Waiting out a slow last mile | Mean 440 to 409 |
| `fixed_ratio` 0.75 to 0.6, by hand for all policies | Mean 409 to 354 |
| A standing reserve of headroom | No effect. Deleted. |
| Ungated premium only for the slowest standard players | Worse. Deleted. |
| Three quarters of the top rung for passive players without logs | 364 against 354. Deleted. |

Defects found: pre-roll load counted as background load; a linear switch cost held targets 8% under the optimum; a new leader without totals
cut all targets; a bad peering lowered a capacity estimate to 68%; restarted edges undercounted the audience; log lines displaced a poll's
estimate; the backoff counted failovers that helped; players with a constant throughput gave no evidence of progress.

## Tuning

Each policy got five rounds of simultaneous perturbation, 1,920 pairs of runs, on `tools/study/tuning` and generator seeds above 1000.
The one-step variant started from `mpc` after round 3 and got the last two rounds. `tools/study/tune.go` has the objective.
Some parameters still had a significant gradient in round 5.

After the evaluation, `hysteresis` of `mpc` went from 0.119 to 0.102 by hand: the tuned value let the bitrate sag by 7.4% at the end of a budget
window with 6 s segments, and the test allows 7%. The sag remains close to that limit: 0.1 fails too. The figures also predate the guards' changes 5872a4c, ee9da9e, 9694b92 and a9d901d.

## Second evaluation

47cde83, with 100,000 viewers, seeds 1 to 3 and generated scenarios from seed 101. The old controller ran in its own, older simulated world.

| goal | limit | result | worst seed | verdict |
|---|---|---|---|---|
| shipped: stalls / static | at most 0.05 | 0.05409 | 0.07473 | missed |
| shipped: bitrate / static | at least 1 | 0.9878 | 0.9745 | missed |
| shipped: stalls / old | at most 0.1 | 0.1396 | 0.2677 | missed |
| shipped: bitrate / old | at least 1 | 1.025 | 1.014 | met |
| shipped: stalls / bandit | at most 0.5 | 0.5734 | 0.6571 | missed |
| shipped: bitrate / bandit | at least 1 | 0.9918 | 0.9868 | missed |
| shipped: recovery / static | at most 0.1 | 0.08575 | 0.1488 | met |
| shipped: qoe - static | at least 0.15 | 0.09364 | 0.06259 | missed |
| shipped: qoe - static, lowest (budget-partition, unchanged; 2 of 8 miss) | at least 0 | -0.03941 | -0.1067 | missed |
| shipped: qoe - reactive | at least 0 | -0.005753 | -0.009334 | missed |
| shipped: stalls / reactive | at most 1 | 0.7749 | 0.7978 | met |
| shipped: ungated arrivals / static | at most 0.5 | 0.2146 | 0.2593 | met |
| generated: stalls / static | at most 0.05 | 0.1362 | 0.1505 | missed |
| generated: bitrate / static | at least 1 | 0.9111 | 0.8982 | missed |
| generated: stalls / old | at most 0.1 | 0.1607 | 0.1806 | missed |
| generated: bitrate / old | at least 1 | 0.91 | 0.9049 | missed |
| generated: stalls / bandit | at most 0.5 | 0.6328 | 0.6643 | missed |
| generated: bitrate / bandit | at least 1 | 1.007 | 1.006 | met |
| generated: recovery / static | at most 0.1 | 1.28 | 1.611 | missed |
| generated: qoe - static | at least 0.15 | -0.2411 | -0.2459 | missed |
| generated: qoe - static, lowest (generated-131, unchanged; 14 of 30 miss) | at least 0 | -2.874 | -2.984 | missed |
| generated: qoe - reactive | at least 0 | -0.0007482 | -0.007401 | missed |
| generated: stalls / reactive | at most 1 | 0.9583 | 0.9747 | met |
| generated: ungated arrivals / static | at most 0.5 | 0.08373 | 0.1333 | met |
| provider-outage: stalls / reactive | at most 0.5 | 0.101 | 0.1651 | met |
| stalls / one step | at most 1 | 0.9208 | 1.092 | met |
| qoe - one step | at least -0.01 | 0.001529 | -0.0003257 | met |
| steady: start-up p99 - static, s | at most 0.5 | -0.7 | -0.6 | met |
| steady: rung switches / static | at most 1.2 | 1.243 | 1.422 | missed |
| highest decision latency p99, ms | at most 1500 | 4135 | 4135 | missed |
| qoe gain of more money, lowest (kickoff; 0 of 6 miss) | at least -0.01 | 0.001897 | -0.0006407 | met |
| qoe gain of more capacity, lowest (kickoff; 0 of 6 miss) | at least -0.01 | 0.00521 | 0.0004642 | met |
| sweeps: qoe - static, lowest (kickoff, conditions=0.5; 6 of 78 miss) | at least -0.01 | -0.06393 | -0.07867 | missed |
| basic: stalls / static | at most 0.2 | 0.2936 | 0.3445 | missed |
| commercial: stalls / static | at most 0.2 | 0.06927 | 0.07758 | met |
| standard: stalls / static | at most 0.2 | 0.152 | 0.1583 | met |
| untuned: stalls / static | at most 0.2 | 0.09079 | 0.1192 | met |
| polling: stalls / static | at most 0.2 | 0.054 | 0.06347 | met |
| qoe that misreports cost the others | at most 0.01 | -0.02485 | -0.02422 | met |
| share of a binding hourly cap spent | at least 0.97 | 0.9888 | 0.9855 | met |
| violations by guarded policies | at most 0 | 0 | 0 | met |

Only `stale-controller`, whose faults stop the shards' leaders, exceeds the decision latency.
