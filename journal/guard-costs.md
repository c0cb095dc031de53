# What the guards cost

## Problem

Each promise is kept by a guard, and each guard may cost quality. The first study had one seed, no build without the durability guard, and a
build without the budget guard that *lost* 0.002 to 0.013 QoE.

## Making the builds fair

| Guard | Wrong first attempt | Cause | Build now |
|---|---|---|---|
| Budget | Spent 1% to 2% less than the product. | The edges ignored their allowances, so their buckets were huge, and the ledger still reserved for them. | Pacing aims at the whole cap with no reserve and no estimates, and shards keep the last price in a partition. |
| Durability | No difference was possible. | A commit took 10 ms of virtual time. | In every build, replicas are 60 to 90 ms apart and a sync takes 10 ms. |
| Durability | Lost 0.14 to 1.0 QoE. | An edge that has a batch before its commit looks like proof of a rollback, and the shard halted. | Rollback detection is removed too. |

## Before and after

Gain of QoE without the guard, as the mean of seeds 1 to 3. A difference under 0.005 is noise in one cell.

| Without | `herd` | `provider-outage` | `kickoff` | `stale-controller` | `budget-partition` | 1020 | Mean |
|---|---|---|---|---|---|---|---|
| Headroom, before | +0.006 | +0.038 | +0.002 | +0.006 | +0.017 | +0.048 | +0.020 |
| Headroom, after | -0.010 | +0.030 | +0.002 | -0.011 | +0.008 | +0.007 | +0.004 |
| Budget, before | +0.005 | +0.003 | +0.011 | +0.005 | +0.002 | +0.006 | +0.005 |
| Budget, after | +0.004 | +0.003 | +0.010 | +0.003 | -0.004 | +0.009 | +0.004 |
| Fencing, before | -0.001 | -0.001 | 0 | -0.004 | -0.001 | -0.001 | -0.001 |
| Freshness, before | -0.001 | 0 | 0 | +0.001 | +0.001 | -0.001 | 0 |
| Durability, before | 0 | -0.001 | 0 | 0 | -0.005 | -0.001 | -0.001 |

The mean of the last headroom row flatters it. With the newer planner, `herd` and `stale-controller` are *worse* without tokens; the cause was not traced.

## Shrinking the cost of headroom

The difference between the two builds' time series shows where it arises.

| Where | QoE | Change | Gain by itself |
|---|---|---|---|
| 1020, the outage of a provider with no premium tier: viewers stall for 20 s until headroom is made. | 0.044 | Surplus standard PoPs stay in standby ([the planner's journal](predictive-controller.md)). | About 0.04, and stalls fall from 1,250 to under 80 ppm. It landed with other changes of the planner. |
| `provider-outage`, after the provider returns: its PoPs take nobody for 15 s, and then only their ramp. | 0.018 | A report names its predecessor, so that a pause is no gap ([headroom-escrow.md](headroom-escrow.md#a-missed-report)). | 0.004 (0.003 to 0.005 by seed), and 0.001 in 1020. I expected 0.011. |
| `provider-outage`, the 80 s after the evacuation: full PoPs advertise no headroom, so rebalancing is slow. | 0.014 | None. The planner could make room for planned moves. | |

A token counts in 11.9 s of windows instead of 10 s, because its viewer may land up to 1 s late. Confirming each landing from the player's next report
would return half of that, which is 8% more arrivals and an estimated 0.003 QoE. It needs state per move, and was not built.

The budget guard's cost is its reserve at a window's end; [pacing.md](pacing.md#the-reserve-at-a-windows-end) has what was tried on that.
