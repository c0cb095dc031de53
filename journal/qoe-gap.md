# The gap to the bound

## Problem

`mpc` reached 95% of the strict bound in 4 of 9 shipped scenarios. It still does: the changes below gain at most 0.3 points there, and
mostly cut stalls. The bound is unchanged.

## Where the gap is

`study run --bound` prices each viewer-second and each limit's slack at the duals of the paced program. The table is in thousandths of
QoE, at 100,000 viewers, seeds 1001 to 1003, before the fixes under "Bugs found". One point of the bound is about 24.

| Scenario | Of strict | Warm-up | Unspent money | Unused capacity | Premium | Ceilings | Provider, remote | Stalls | Rest | Foresight |
|---|---|---|---|---|---|---|---|---|---|---|
| `steady` | 96.4% | 79 | 9 | 0 | 0 | 3 | 3 | 0 | -3 | |
| `herd` | 96.0% | 79 | 9 | 0 | 3 | 7 | 4 | 0 | -4 | 1 |
| `peering` | 95.5% | 76 | 9 | 0 | 18 | 6 | 5 | 1 | -4 | 0 |
| `real-traces` | 95.3% | 76 | 9 | 0 | 13 | 28 | 9 | 3 | -19 | |
| `silent-brownout` | 94.7% | 49 | 7 | 11 | 35 | 30 | 7 | 0 | -8 | 9 |
| `stale-controller` | 94.4% | 114 | 20 | 0 | 4 | 9 | 4 | 0 | -10 | |
| `provider-outage` | 93.8% | 52 | 5 | 58 | 14 | 22 | 5 | 0 | -11 | 15 |
| `kickoff` | 93.8% | 30 | 78 | 0 | 4 | 28 | 6 | 0 | 5 | |
| `budget-partition` | 93.8% | 42 | 60 | 24 | 9 | 22 | 6 | 0 | -16 | 26 |

"Rest" is the estimate's lag, extra bytes, the warm-up's actual spend and sampling noise. Abandoned bytes and joiners' slow start are each at most 2.
"Foresight" overlaps the other columns. It is the fall of `paced_qoe` (seed 1) when the budget window is 30 s, or 20 s in
`budget-partition`, which forces even spending. In `kickoff`, unspent money and ceilings are nearly all the unannounced audience.

In `provider-outage`, a full PoP runs at 92% of its capacity, since it advertises nothing above 95%. Admitting one viewer to it leaves that
viewer's bitrate unused for 20 s or more. Moving the evacuees from the premium PoP takes 100 s, and returning after the recovery 50 s.

No tightening of the bound was both valid and large. A policy can raise its adverts twelvefold at the lowest rung, so the admission
ramp hardly binds. Charging the warm-up at the lowest rung would take off 0.25 points by estimate, but a policy could stall viewers instead.

## Changes

"Set" is 31 scenarios at 36,000 viewers, one seed: the shipped ones with 8 regions, and generator seeds 1000 to 1024. One run's QoE varies by about 0.003.
"Full" is 100,000 viewers and 2 or 3 seeds. Gains are in thousandths of QoE.

| Change | Gain |
|---|---|
| Surplus standby | Scenario 1020: stalls 2,026 to 61 ppm, +51. It cost 15 in 1016 and 1024, whose idle PoP was the cheap one. Limited to the most expensive providers, it costs nothing there and gains 14 more in 1020. |
| Rates of all providers in the lease | +4 in 1005 and 1013, with 4 providers. Before, a session knew only the fastest against the second. |
| Slow sessions ignore departures from their fastest provider | +1 on the set, +5 in `peering`. |
| Rescues avoid impaired providers | `peering` stalls 60 to 45 ppm. |
| Rescues from a healthy PoP avoid premium | `real-traces` +6, `silent-brownout` +3. |
| No rate from before a timeout | Not measured alone. With all changes, `real-traces` stalls 140 to 101 ppm (full). |
| Faster departures from an expensive path | 0 on the set, +5 in `budget-partition`, +8 in 1006. |
| A level rises slowly while viewers wait | Full: +2.6 in `budget-partition` and `peering`, +1.7 in `provider-outage`. |
| `buffer_spend` 1.6 to 1.3 | Full: `silent-brownout` stalls 5 to 0.6 ppm. At 1.1, `real-traces` loses 3. |
| `arrival_gain` 0.035 to 0.05, `premium_cost` 0.1 to 0.03 | Full: about +4 and +2 in `provider-outage`. |
| A margin of 2% while bids fade | `stale-controller` stalls 8 to 0.2 ppm (full, 6 to 8 seeds), for about -2. |

## Tried without gain

| Change | Result |
|---|---|
| Filling a PoP to 99% while premium is as good for arrivals | 0 on the set, -3 at full size. Commit 5b50165 has it. I expected +8. |
| `max_utilization` 0.96, or 0.93 and 0.915 | Full: -4, -3 and -6 in `provider-outage`. The optimum is narrow. |
| Spend bids up to four times higher levels | +27 in scenario 1002, whose money is ample. But `steady` at a `cap_ratio` of 3 spent 21% more for no QoE, with 29 moves per viewer-hour. The tuning set had no such case. At 1.6 times it still spent 10% more. |
| Limiting the level's rise above the top rung | +4 in `herd`, -5 in `silent-brownout`, -9 in `stale-controller`. Little of the saved money can be spent later. |
| Upgrades to paths without weight, at a gain of 0.06 | -3 on the set. |
| `rescue_lead` 1.25 instead of 0.75 | 11% fewer stalls in `real-traces`, for -5 there and -4 in `budget-partition`. The default is 0.85. |
| Hysteresis on the standby ceiling, or `standby_share` 0.004 | No QoE, and 10% more stalls, because standby resumes late. |
| The exposure price while premium is in use | 0, and 10% more stalls. |
| Twice the move and arrival gains; half the move cost; `probe_seconds` 10; `drain_utilization` 0.8; `burst_margin` 0.01 | From -3 to 0. |

## Bugs found

1. When telemetry faded, the forecast of arrivals vanished with the bids. Ceilings rose 3% just before they froze, and joiners waited 10 s.
2. Slow sessions that ignore departures kept a surplus PoP from ever entering standby.
3. With that fixed, stalls got worse: those sessions had served as probes, and the PoP now ran empty. Its last session becomes the probe.
   In an outage with 5,000 viewers, six seeds stall 0.7% to 1.0%, against 2.4% to 3.2% without surplus standby.
4. The faster departures churned viewers when money was ample since premium was then priced by its pressure.
   They no longer apply there, but `steady` at a `cap_ratio` of 3 still made 4.6 and 7.0 moves per viewer-hour in two runs, against 4.1 before this pass.

## A standby PoP was empty while its probe rotated

In `tools/study/match.yaml` (seed 1), the outage at 140 min stalled 4.8% of the viewers for 2 s, and 27% of one region for 8 s. The run had
13.7 ppm of stalls, against 0.5 on an earlier build. I suspected the seats for premium paths in a long window. But in short runs with logged refusals, the
stranded sessions lacked tokens and not seats, and a 10 min window stalled as much as one of 1 h.

A probe left after 3 minutes, and its replacement was recruited only once the PoP was empty. For 5 to 10 s the PoP then divided its spare capacity
by 4,500 kbit/s instead of 365, and that advert binds for 14 s. `provider-outage` fails at 150 s, before the first rotation.
Now the probe requests a replacement and stays until that reports.

The reproduction has `budget: {window: 1h, cap_ratio: 0.8}` and a `pop_down` of `alpha-*`, with 10,000 viewers and seed 1. The table has the
stalled share in the worst second. About 4% is the baseline at this size, where the smallest regions have no standby.

| Outage at | 100 s | 187 s | 190 s | 193 s | 197 s | 205 s | 400 s |
|---|---|---|---|---|---|---|---|
| Before | 4.3% | 9.6% | 16.3% | 29.0% | 26.9% | 4.5% | 3.9% |
| After | 4.3% | 4.0% | 3.9% | 4.0% | 4.0% | 4.1% | 3.9% |

With 4 million viewers and the outage at 193 s, the worst second falls from 9.5% to 0.007%.

With 10,000 viewers, `provider-outage` has identical QoE and stalls in seeds 1 to 3. Over seeds 1 to 5 of `steady`, QoE changes by -0.0003 (standard error 0.0002),
and stalls from 0.34 to 0.45 ppm, higher in one seed and lower in three.

With the fix, the three-hour run has 0.15 ppm of stalls, at the same bitrate and QoE. A probe whose viewer stops watching still leaves the PoP empty.

## An idle PoP that advertises only a count

This was the known issue `idle-pop-admits-few`. An ideal PoP without viewers divides its spare capacity by 4,500 kbit/s, although evacuees arrive at low rungs. With 5,000 viewers and seed 1:

| Incident | Arrivals at the two idle PoPs in 10 s, of their headroom | Stalls, ppm | With `managed` PoPs, which advertise `headroom_kbps` |
|---|---|---|---|
| Outage | 291 of 291, 145 of 145 | 56,575 | 0 |
| Unreported brownout | The same | 1,086 | 0 |
| Peering | The same | 2,428 | 3 |

So steer uses every advertised arrival, and one more would break the promise of headroom. `reactive` and `bandit` have the same limit, which is why `mpc` cannot halve their stalls here.

The one lever left is to change what the PoP advertises, by keeping a few viewers there at the lowest rung, as the standby above did. It is not restored. It works only for a PoP that divides by its viewers' mean bitrate, which the protocol
does not specify and steer cannot see: `basic` and declared PoPs, and steer's own reporter, do not. It also makes that PoP advertise up to twelve times the viewers that it can carry at their real bitrate, and a count limits no arrival's ceiling.
`headroom_kbps` gives the same admissions with that limit. `TestEvacuationIsLimitedOnlyByTheAdvertisedCount` asserts both columns.

## Evaluation on unseen scenarios

Generator seeds 1 to 30 had been looked at while closing this gap, so the evaluation at 5c31b98 used 31 to 60, after the rivals' second search.
The two sets are not comparable.

| | Stalls of `mpc`, best rival, ppm | At 95% of the strict bound |
|---|---|---|
| Shipped, before | 5.1, 399 | 4 of 9 |
| Shipped, after | 2.4, 161 | 4 of 9 |
| Generated 1 to 30, before | 11, 386 | 15 of 30 |
| Generated 31 to 60, after | 7.9, 122 | 18 of 29 |

With the probe fix and two later fixes of the wallet, 3 seeds of each shipped scenario give the same QoE within 0.001.
The shipped row also changed from synthetic traces to Oboe's. Scenarios 44, 45 and 55 keep 1,200 to 4,600 ppm of stalls, and were not examined.
Three parts ran out of memory on scenario 45, whose simulations alone take 9 to 17 GB. Their missing runs were repeated one per machine, without the bound.
