# The predictive controller

## Problem

Viewers should stall as little as possible in an incident, and otherwise get all the bitrate that the cap pays for. The physics set the design:

- A player sends a request with 6 s of buffer and reports every 2 s, so the edge gets three chances before a stall. A round through
  aggregator, planner and Raft takes about as long as all three.
- Only a move abandons a request. A lower ceiling helps only after the timeout, with 1.5 s to spare.
- A move needs headroom, and more headroom takes 14 s. Headroom is spare capacity divided by the mean bitrate of a PoP's viewers.
- An overloaded PoP delivers 70% of its capacity, so it looks normally loaded and an overload sustains itself.

So stalls are prevented by what the edge does in one reply, with headroom that the planner arranged beforehand. Bitrate is won by prices.

Unless noted, figures are single runs of 25,000 viewers in 6 regions, or 30,000 for generated scenarios. Differences below about 0.003 in
qoe, or a factor of 2 in stalls, are noise.

## What each mechanism gains by itself

Each row switches one mechanism off. The means are over `herd`, `silent-brownout`, `provider-outage`, `kickoff`, `peering`, `real-traces` and
generated scenario 1020 (an outage with no premium tier), seed 1, with stalls as a geometric mean.

```
go run ./tools/study run scenarios/{herd,silent-brownout,provider-outage,kickoff,peering,real-traces}.yaml --generated 1020 \
  --viewers 25000 --regions 6 --isps 25 --seeds 1 --variants mpc,mpc:standby_share=0
```

| Without | Parameter | Stalls x 1e-6 | qoe | Where it matters |
|---|---|---|---|---|
| (nothing) | | 15 | 2.289 | |
| Prediction: a horizon of one step | `horizon_seconds=1:move_cost=0.087` | 85 | 2.220 | `provider-outage` stalls 0.000001 to 0.0086; 1020 0.0014 to 0.0077 |
| Standby | `standby_share=0` | 88 | 2.249 | `provider-outage` 0.000001 to 0.0074 |
| Small first segments | `join_kilobits=30000` | 37 | 2.289 | Most stalls outside incidents are joiners'. |
| Rescue on a predicted stall | `rescue_lead=-1` | 29 | 2.289 | `peering` 0.00016 to 0.00055. It costs 0.012 qoe in `real-traces`. |
| Congestion diagnosis | `fast_ratio=0` | 22 | 2.287 | `silent-brownout` 0.000004 to 0.000056 |
| Capacity estimate | `congested_goodput=0` | 20 | 2.281 | `silent-brownout` qoe 2.296 to 2.238, and four times the moves |
| Exposure price | `exposure_price=0` | 18 | 2.279 | 1020 stalls 0.0014 to 0.0039 |
| Ceiling from the buffer | `buffer_spend=30` | 17 | 2.288 | `real-traces` qoe 2.369 to 2.357 |
| Cost of a remote path | `remote_cost=0` | 17 | 2.288 | Little, once slow sessions can move back. |
| Suspending an impaired link | `suspension_seconds=0` | 16 | 2.290 | `peering` stalls 0.00016 to 0.00029, but qoe is 0.004 higher. |
| Making room | `admission_margin=0` | 15 | 2.289 | 1020 recovery 11 s to 26 s |
| Moving slow sessions | `upgrade_gain=10` | 13 | 2.285 | 0.008 qoe in `herd`, for 0.4 moves per viewer-hour |

Prediction buys a lot, but nearly all of it is headroom made ahead of need. The planner switches those mechanisms off when its horizon is
shorter than the 14 s that they take, so the first row is a statement about that rule, not about an optimizer that discovered them. In the
one-step variant the move cost is scaled to keep the same threshold. The forecast of viewers per PoP has no measurable gain of its own: in `herd`,
`silent-brownout` and `real-traces` the first two rows are equal within noise. The planner has no per-cohort model of buffers: a buffer matters for less than one round, so the edge models it
per session, and the planner only predicts the share of viewers that a path cannot sustain.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a lease moves viewers | Target shares need per-cohort counts at each edge, and mean nothing for a cohort of 2. A stable hash does not describe an adopted audience. | A departure probability per path, valid only while the lease is fresh. Weights place arrivals. |
| Where a capacity ceiling is applied | In leases, each change rewrites every cohort of three regions, and cannot be undone while the budget is unconfirmed. | In the PoP's signal. A lease carries it with 25% slack, for when the pop-agent is down. |
| Market clearing | An integrating price needs a gain that depends on dead time and shard count. | The market solves the summed demand curves directly. Only arrivals are rate-limited. |
| Memory of a brownout or a bad link | An estimate would outlive the freshness limit. | A decision with a timer: a CUBIC-like limit, and a suspension of fixed length. |
| Detecting a silent brownout | Comparing with other PoPs fails when all are congested. A drop against history needs history. | The share of fast sessions, which needs neither. |
| Counting viewers | Counting reports breaks when intervals stretch or a client floods. | Each report weighs the time since the previous one. |

These were settled by argument; only the chosen option was built.

## Faults found, in order

1. **Joiners scattered over remote PoPs.** A remote path costs a fast viewer nothing, and the best of 14 noisy estimates usually wins. The remote
   share grew to 30-50%. A fixed cost, and moving slow sessions back, cut it from 14% to 4% in scenario 1005.
2. **The price jumped at the top of the ladder.** Demand is flat there, so one more viewer took a PoP's level from infinite to 6,000. Scenario 1005
   made 11 moves per viewer-hour with no incident. The price now follows pressure: 4.5 moves.
3. **The pacer overshot.** With all PoPs full, a higher level bought nothing in the bids, so it rose until 15% of viewers moved to premium
   paths at once and the spend rate reached 1.28 (scenario 1009). The bid now includes those moves: at most 1.03. These three, with a buffer rule that no longer
   assumes 2 s segments, landed together: qoe +0.049, +0.037 and +0.039 in scenarios 1003, 1005 and 1009.
4. **Liars spent the tokens.** 5% of sessions that claimed failure on every path cost the others 2.3% of their QoE. They were rescued at
   each report, and gathered on small PoPs until those counted as failing. With backoff and exclusion after two rescues, the others gain 1.2%, from
   the money that the liars no longer use.
5. **The end of a telemetry outage looked like a surge**, because first reports weighed 8 s each. Bitrate fell 20% for 10 s.
6. **Joiners waited for minutes** in scenario 1018 (6 s segments, no premium tier) with no incident: stalls of 2%. The cause was inferred, not traced: a small PoP's
   load over one second exceeds 95% now and then, and one advert of zero blocks a whole window. The reserve responds to the lowest recent advert. With the make-room
   ceiling held for longer, stalls fell from 0.020 to 0.0038.
7. **Cheapest-first lost to the bandit** in scenario 1020. Filling the cheap provider left 14% of headroom where even load leaves 25%. That is the
   exposure price: qoe 2.109 to 2.176. At 1.2 instead of 0.5 it gained 0.011 more there, lost 0.014 in scenario 1014, and doubled moves.
8. **Shares were exceeded by 74%**, because the limit was applied to the forecast's mean rate and not to the initial one. A unit test found it.
9. **One false rate could start departures** in an ISP with two viewers. A cell's residual is now bounded by its size.

## Tried without gain

| Change | Result |
|---|---|
| Utilization target 0.98 instead of 0.94 | +30 kbit/s, but -0.011 qoe in `provider-outage`: a full PoP has no headroom for viewers leaving premium paths. |
| Forecast 12 s ahead instead of 6 s | -0.003 qoe. With twice the move gain as well it oscillates: -0.03 and 20 moves per viewer-hour. |
| Twice the move and arrival gains | +0.004 in `provider-outage`, nothing elsewhere, up to 40% more moves. |
| Moving slow sessions for a gain of 0.04 instead of 0.1 | -0.002. I expected the opposite. |
| A premium cost of 0.3 instead of 0.1 | No change. |

## What each guard costs

[guard-costs.md](guard-costs.md) has the study. Headroom costs most, and standby is what shrinks it: without that, `provider-outage` loses another 0.26.

## Second pass

[qoe-gap.md](qoe-gap.md) has the split of the remaining gap by cause, and the changes that followed from it. The tables above predate them.

## Not done

- With neither a premium tier nor surplus capacity, an outage still stalls viewers for about 17 s. Of those, 14 s are the headroom promise.
- A rescue from a healthy PoP is often useless when the last mile is at fault: `real-traces` makes 11 moves per viewer-hour, and 3 without it.
  Pooling evidence per ISP and provider at the edge would tell the cases apart.
