# The causes of the remaining stalls

This continues [the field controller](field-controller.md), which had 1/17 of the stalls of `static` on the shipped incidents.
All figures are simulated excess stalls in ppm. The budget and the planner changed during this work, so only figures that are
given as a pair in one row isolate a change, and rows cannot be compared.

## Method

An instrumented build tagged each stalled step with the player's kind, the gate of its PoP, and the state of its path when the stall
began. It subtracted the same tags of the reference run. It also printed the last 13 s of sampled viewers: each request, beside what the edge
estimated and decided. Every change below came from reading those traces. Small runs have 8,000 viewers, 3 regions and two to six seeds.
Single slow viewers move their results by about 10%.

## Results

25,000 viewers, 6 regions, 25 ISPs, seed 3 only.

| | `static` | Before | After |
|---|---|---|---|
| `herd` | 1,896 | 83 | 72 |
| `silent-brownout` | 3,284 | 73 | 56 |
| `provider-outage` | 4,182 | 162 | 112 |
| `kickoff` | 2,308 | 58 | 44 |
| `peering` | 5,797 | 777 | 711 |
| `real-traces` | 3,375 | 561 | 497 |
| `stale-controller` | 2,721 | 191 | 168 |
| `budget-partition` | 2,532 | 99 | 283 |
| Geometric mean | 3,080 | 162 | 155 |
| kbit/s, QoE | 3,548, 1.998 | 3,468, 2.111 | 3,478, 2.116 |
| Recovery, s | 263 | 12 | 10 |
| Rung switches per hour | 246 | 264 | 286 |

The rise in `budget-partition` is joins that were refused for money in a window's last 20 s. It came with the budget's changes of the
same period, one of which is described below. The other seven fell by 18%.

Generated scenarios 1 to 30, without the three that last an hour, with 5,000 viewers and one seed each: 90 against 1,061 for `static`, at 4.4% less
bitrate and 0.012 less QoE. Before the changes for standard players below, it was 73 at 0.035 less. Recovery is 207 s against 646 s, and scenario 7 has about 155 s of each. Scenarios 1 to 15 guided changes, so this is no held-out result.

## What remains

| Cause | ppm | Why no directive helps |
|---|---|---|
| An outage of the last mile | 35 to 40 in every scenario | The reference run downloads a segment in 0.1 s. A viewer at a high rung needs about 1 s, and has that much less buffer when the outage starts. |
| Passive players behind a commercial gate | 5 to 25 | Their logs are 30 s late, and a ceiling reaches them every 30 s. |
| Passive players whose ISP has lost both standard providers | 420 in `peering` | Their manifest has no premium path. |
| A last mile that falls to a fifth within one request | About 300 in `real-traces` | A standard player waits for its 4 s timeout. |
| A last mile below the lowest rung | Nearly all of generated 7 | No path is better. |

The first two are about 55 ppm of a typical incident. A mean of 85 would need `peering` and `real-traces` near 150, and nothing below gets close.

## Estimates from few viewers

| Symptom | Cause | Change |
|---|---|---|
| A stock player stayed one rung low | The target stops just above the top rung, and a raise needed 10% more. Sessions with a high dither never returned. | A rung that the target reaches applies at once. |
| The same, found by reading | A rate never expired, and some players and logs measure only slow downloads. | It expires after 12 s of reports without a download. This replaces a rule for low-latency players. |
| An idle PoP's estimate fell to 6% | Viewers that their own connection limits have no fast download, and their noise looks like a delay. | Under light load, only congestion lowers the estimate. |
| It stayed low for minutes | A low estimate keeps away the load that would correct it. | It returns with a time constant of 20 s while nothing queues. Stalls are unchanged (112 against 115). |
| A healthy PoP counted as failing while telemetry was lost | Three failovers were the only evidence. | Only a measured session's failover counts. |

The test of a ramp across a window boundary seemed to depend on `hysteresis`. That was a wrong guess: 0, 0.1 and 0.2 all gave a sag of
6 to 7%. The pacer priced the final reserve for the present audience, and paid for its growth with bitrate. It now plans for a part of that growth, which gives 4 to 5.5%
with a `hysteresis` of 0.1. A prototype that scaled the whole reserve by the audience forecast gave 3%, and spent 0.7% less of the cap.

## Kept

| Change | Effect |
|---|---|
| The PoP's measured queueing predicts a standard or passive player's rate, and its request in flight | 203 to 181 with the rate, and to 173 with both, at equal QoE |
| The same with 2.4 times the median delay, and `other_download_segments` at 1.3 | `herd` 100 to 74, for 0.006 QoE. The quantile 0.765 gave 110, since every burst raises it. The weight is now 2. |
| A gate serves a session's first segment from the lowest rendition | 227 to 196 over six incidents, `kickoff` 70 to 37, for 0.003 QoE. The edge cannot do this, because a low first ceiling lasts 10 s. |
| A dead PoP stays failing. It had returned to the fallback lists after 90 s, or when a player's estimate, halved by an error, counted as a download. | Standard players after a last-mile outage in `provider-outage`: 48 to 12 |
| Escapes that can wait leave the last 15% of the headroom | Refused joins in `provider-outage`: about 20 to about 10 |
| In a surge, joiners share a window's `headroom_kbps` | `reconnect-herd` 1,036 to 200 by each PoP's admissions, and to 122 by the region's requests |
| No cut for a missed report within a third of the buffer | 0.006 QoE with 30 s buffers, and no more stalls |
| The reduced step of a grant lasts until 140 s, and not 130 s | It had ended in the 5 s in which restarted edges pay only for floors. The lowest bitrate ratio rose from 0.40 to 0.49. In two small runs of `budget-partition`, stalls rose from 261 to 365. |

These were not measured alone: an edge subtracts its own arrivals from a PoP's spare headroom, an inferred buffer has a margin of 0.6 segments,
and a probe's buffer is no evidence of progress.

## Only standard players

The changes above were chosen on the field's mix of players. With only standard players they first fell below `static`: 1.90 against 1.99 QoE in a steady
scenario with 4,000 viewers. Three causes added up:

- Inferring the buffer from the rung in flight cut too many players at once. It is deleted.
- Polls show a queue late, so cuts that follow them oscillate. Without module players, the weight of the queueing is now 0.7.
- Large segments made most polls overdue, and a saturated PoP counted as dead. Its players were counted on their fallbacks, so its capacity estimate
  fell to a quarter, and the next PoP followed. Overdue segments are now no evidence on a saturated PoP, and a failure does not correct the estimate.

| Seeds 1, 2 and 3 | ppm | QoE |
|---|---|---|
| `static` | 7,383, 2,162, 2,752 | 1.988, 2.260, 2.141 |
| After the first change | 575, 97, 61 | 2.043, 2.235, 2.184 |
| After the second | 581, 195, 208 | 2.075, 2.256, 2.186 |
| After all three | 686, 191, 177 | 2.113, 2.284, 2.209 |

Forbidding such players' escapes, or valuing them by the target's queueing, lost 0.03 and 0.01 QoE.

## Rejected

| Attempt | Result |
|---|---|
| A ceiling from a session's lowest recent rate | `real-traces` 482 to 380, for 0.017 QoE |
| The PoP's queueing for module players too | 134 to 143, and more switches. Their own reports are as fresh. |
| Assuming half a segment less buffer for all standard players | No change |
| Queueing as a limit for sessions without a rate | 154 to 165 |
| A capacity filter that follows a persistent error at once | A short `silent-brownout` fell from 201 to 103. Runs of large segments trigger it too, which costs 0.01 QoE in `steady` and 0.02 in `provider-outage`. |
| The target's queueing in the value of an escape | 154 against 154 |
| No escapes from a saturated PoP | 154 to 177, and 0.01 less QoE |
| An escape's rung divided by the source's viewers | 0.004 less QoE |
| A shortage of tokens keeps its peak demand, and not 1 | The mean wait of a surge fell from 2.9 to 2.5 s once, which did not repeat. Deleted. |
| An overdue segment is no evidence of a failure while queueing explains it | With only standard players, a short `provider-outage` went from 634 to 663 and lost 0.036 QoE. |
| Inferring the buffer from the rung of the request in flight, and not from the present ceiling | 216 to 202 for 0.008 QoE, and with only standard players 162 to 117 for 0.06 QoE. Deleted. |
| No moves to a PoP with a few failing requests | 366 against 327 without. Deleted. |
| Ignoring polls in the first seconds of a failure | No change. Deleted. |

Counting a standard player on its fallback before it arrives stays: without it, a short `provider-outage` has 477 against 366.
