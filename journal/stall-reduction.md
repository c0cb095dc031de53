# Cutting the stalls of stock players

## Problem

An attribution of each stalled second to what had drained its buffer showed that players without the module had most stalls. A controller that knew the true capacities stalled as much.
The causes were runs of large segments, a list of pathways with no healthy one, and too few admission tokens.

Unless a line says otherwise, runs have 5,000 viewers in 3 regions for 5 minutes, and seed 1. The scenarios are five shipped and six of `scenarios/field/unseen`, which are therefore no longer unseen.
Cells are the geometric mean of excess stalls in ppm / QoE. Differences under 20% are noise. "Gated" is the field preset. "Televisions" have 15% modules, and shared playlists on commercial CDNs.
In these runs, every player without the module had a progress timeout of 2 s, under every policy. The final evaluation gives it only to those that can have it.

## Each change by itself

| Change | Gated | Televisions |
|---|---|---|
| `static` | 6,890 / 1.67 | 10,273 / 1.52 |
| Before | 251 / 2.04 | 13,050 / 0.59 |
| Groups start at what the cap pays for. The rows below include this. | 251 / 2.04 | 2,737 / 1.78 |
| A neighbor's PoP as the third pathway | 207 / 2.05 | 1,958 / 1.85 |
| A segment over 1.2 times the served rung's mean comes from a lower rung | 69 / 2.04 | 469 / 1.81 |
| The same, relative to the ceiling | 129 / 2.03 | 1,140 / 1.80 |
| Declared `headroom_kbps` | 182 / 2.04 | 2,629 / 1.78 |
| Two deviations of each session's prediction error (not kept) | 204 / 2.03 | 2,803 / 1.78 |
| Neighbor, first size rule, `headroom_kbps` and deviations | 35 / 2.02 | 315 / 1.87 |

Some changes matter in one kind of incident:

| Change | Scenario | Stalls, ppm |
|---|---|---|
| The neighbor's PoP | A site's loss, gated; televisions | 5,715 to 156; 25,782 to 954 |
| All of the above that were kept | A provider's outage with only modules, two seeds. `static` has 1,369. | 6,623 to 28 |
| A gated premium PoP as the last pathway | Both standard providers' peering, televisions behind gates, two seeds | 3,728 to 747 |
| A move to a premium PoP is priced at that PoP's group ceiling | The same fault on shared playlists, standard players' part | 6,376 to 721 |
| An overloaded PoP without a gate counts as urgent, so its players may take a premium one | A provider's outage with one gate, two seeds, at the cap and at twice the cap | 8,294 and 9,239 to 7,649 and 7,479 |

The last row ends the rise of stalls with the cap. It still exceeds the 4,495 of `static`, which picks a short manifest with hindsight, at a QoE of 1.55 against 1.68. When the only gated provider dies, nothing can lower a manifest.

The premium pathway first needed a fresh lease to be listed, and gained nothing (3,523): a passive player keeps the list of its first second. It is now always listed, and the payment needs the fresh lease.
I feared that passive players would drift to it through outages of their last mile. In `match-all-gates.yaml` it cost no bitrate (3,961 and 3,959 kbit/s).

## Which segments are oversized

Six scenarios, two seeds, televisions:

| A segment is replaced above | Stalls, ppm (mean) | QoE | Rung switches an hour |
|---|---|---|---|
| 1.2 times the served rung | 148 (334) | 1.952 | 287 |
| 1.2 times the requested rung | 192 (370) | 1.966 | 224 |
| 1.1 times the requested rung | 159 (273) | 1.968 | 242 |

A player that asks for more than its ceiling has shown that its line carries more, so the requested rung is the better measure. On the match, the served rung gave 321 switches against 138 without the rule, and the requested one 243.
At 1.0 the stalls fell by another quarter, for a quarter more switches. The rule has 1.15, which leaves room for a container's overhead in a ladder that was written by hand.

The rule costs QoE on a coarse ladder with very uneven segments. With rungs a factor of 2.2 apart and a sigma of 0.44, it took 478 ppm to 28, and the QoE from 1.70 to 1.55.

A shared playlist needs the same sizes at every edge. `EXT-X-BITRATE` would cost nothing, but it is optional. So each edge sends one `HEAD` for each segment of a requested rendition, and lists no segment before its answer.
An MPD has one template for all segments, so DASH gets no such rule there.

## Group ceilings

An empty audience let the money permit any ceiling. Passive players that then appeared at once counted at the top rung until their late meter, and for 140 s all played the lowest rung while joiners waited.
A first ceiling of 80% of the cap's share still reached the ledger's taper, so it is 70%. After any cut, raises of 20% took 70 s from the lowest rung. A raise may now go straight to what the plan shows to be safe (+0.013 QoE).

The size rule made a higher share of the PoP's target affordable:

| Share of the target, healthy / congested | Stalls, ppm | kbit/s |
|---|---|---|
| 0.5 / 0.5, with the size rule at 1.1 | 159 | 3,061 |
| 0.7 / 0.7 | 195 | 3,232 |
| **0.7 / 0.45** | 168 | 3,192 |
| 0.85 / 0.45 | 192 | 3,215 |

Letting groups spend all of their share of the cap, not 92%, added 170 kbit/s on the match. It was not kept, since it leaves the ledger no margin for joiners, and no tight cap was run.

## Tried without gain

Four scenarios, two seeds, after the changes above:

| Change | Gated | Televisions |
|---|---|---|
| None | 48 / 2.101 | 213 / 1.965 |
| Rollouts extrapolate each PoP's growth of the last 5 s, which includes the flows between PoPs | 44 / 2.098 | 202 / 1.962 |
| Rollouts add the shard's present joins | 39 / 2.101 | 233 / 1.962 |

The edge already lowers a target when viewers arrive, and an evacuee's first segments were listed before any plan could know of it.

The allowance for a session's prediction error divided its predicted rate by 1 + 2 e, where e is the moving average of its relative error. It had gained a fifth by itself. After the size rule it gained nothing
(televisions behind gates: 67 ppm without, 66 with), and cost 0.015 of QoE and 9% more switches. Both remove the same stalls.

## The held-out evaluation

[The manual](../docs/control.md#results) has the table, at eb5a33b4. The goals were a fiftieth of the stalls of `static` behind two gates, and a twentieth for televisions.

| | Two gates | Televisions |
|---|---|---|
| Ten incidents, three seeds | 1/27; 4 meet the goal | 1/11; 2 meet it |
| Generator seeds 401 to 430, one seed | 1/11; 6 meet it | 1/6; 8 meet it |
| More stalls than `static` | None | 402, 408, 410 |
| QoE over 0.05 below `static` | 401, 404, 414, 417, 418 | 401, 402, 404, 410, 414, 418, 419, 424, 426, 427, 430 |

The tuning set had promised far more. Part of that was the progress timeout, which real televisions lack, and which doubles after a hung request. In the generated scenarios behind gates, outages of the last mile and
lines below the lowest rung cause 56% of all stalled time. In 402, 408 and 410 joiners wait for seats: three times the cap leaves 48, 328 and 186 ppm.

On shared playlists, `match.yaml` has 137 ppm against 2,896 for `static`, at 3,637 against 3,915 kbit/s and a QoE of 2.175 against 2.183 (one seed). Its rung switches rose from 138 to 223 an hour.

**One change followed the evaluation.** In `fiber-cut`, modules tried one local PoP after another, with a growing backoff, because every provider's link looked equally impaired. A second failover now prefers a neighboring region.
That took the scenario from 4,246 to 548 ppm, and changed four of the tuning set by 1%. The tables do not include it, and `fiber-cut` is no longer held out.

## What is left

- A passive player has no healthy pathway when all standard providers fail it and the premium one has no gate.
- Evacuees on shared playlists overload their fallback for about 10 s.
- With declared `headroom_kbps`, the price of a provider's loss gains nothing in its two tests, which now declare only a count.
- A PoP that advertises only a count still admits few evacuees. [Standby probes](qoe-gap.md) were not built again.
