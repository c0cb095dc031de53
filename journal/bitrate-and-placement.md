# Where the controller's bitrate goes

This follows [field-controller.md](field-controller.md), which left `mpc` 0.076 QoE above `static` and 3.4% below its bitrate.
Unless stated otherwise, figures are means of 8 to 12 runs of `tools/study/tuning` with 6,000 viewers, on seeds from 11.
Differences under about 0.003 QoE or 15% of the stalls are noise.

## Method

Each viewer's logarithmic bitrate was followed through its limits: device, last mile, lease, PoP target, the session's own ceiling, the token
bucket and the player's estimate. To separate the planner from the pacer, some runs fixed the ledger's target and charged the spend at that price.

| Loss in `steady` and `herd` | QoE |
|---|---|
| The last mile and peering, below the device's limit | 0.10 |
| The PoP's target: module players / others | 0.06 / 0.09 to 0.12 |
| The lease, while the ledger's target was too low | 0.04 |
| The session's own ceiling: module players / others | 0.01 / 0.05 to 0.07 |
| The player's own estimate, under bursts and noise | 0.02 |
| The 13 s after a move, in which the bucket refills | 0.02 |

No single term is a defect of that size. A saturated PoP already carries 95% of the bitrate that it does under `static`. Dividing the stall costs by 2.7
gains 0.006 QoE and 1% of bitrate, for 58% more stalls. The largest loss is the [final reserve](final-reserve.md): each 1% of the cap is worth 0.004 to 0.006.

## The demand for money

The bid followed the congestion of the last 15 s, and so the sizes of the segments. The pacer could therefore raise its target only by 0.5% a second.
In `steady` the target began at 5,200 kbit/s, reached 20,000, bought premium bytes, and ended at 4,400.

| Change | Effect |
|---|---|
| A curve over the long-run distribution of sizes, which fills the PoPs in order of price | -0.02 at first. The ledger measures nominal bitrates, which fall with large segments, and the bid had assumed bytes. |
| `transient_kbps`, which tells the pacer that deviation | +0.006 and 1% of bitrate. `steady` then equals a constant target at the same spend. |
| No smoothing of the correction, and no slow rise | +0.004 and +0.006. The smoothing had let the target reach 31,000 while two regions had no telemetry. |
| A tier keeps at least its present viewers | Without it the curve is too flat after an evacuation to premium paths. The target oscillated between 3,100 and 10,200 in the ideal `provider-outage`, for -0.04. |
| The last seconds of a window refer to a fixed rate | The old rule integrated its own error. In one run with large final segments, the bitrate had fallen by 45%; it now falls by 10%. |
| All together | +0.012 and 1.7% of bitrate, for 9% more rung switches. |
| Limiting the rise by the highest recent spend | -0.004. Deleted. |

## Provider speed

Rates came from all sessions that had never moved. Slow sessions leave a slow provider, so the survivors hid its disadvantage.

| Estimate, after 10 min of generated scenario 17 | Slope against the true factor | Correlation | QoE, 8 generated scenarios |
|---|---|---|---|
| Sessions that never moved | 0.21 | 0.64 | 1.969 |
| Each session's first 14 s, and premium as fast as the best | 0.54 | 0.90 | 1.976 |
| The same times 1.5, chosen | | | 1.980 |
| The simulator's own factors | 1 | 1 | 1.981 |

## A full PoP admits nobody

After the ideal `provider-outage`, the surviving standard PoPs gave their viewers 5,500 kbit/s and advertised almost no headroom. The evacuees stayed at 2,000
on premium paths for 150 s. `keepHeadroomForMoves` gains 0.03 there, and 0.002 over eight generated field scenarios.

## The ideal `provider-outage` cannot be absorbed without idle viewers

An arrival counts in every window that contains it, so all adverts of 4 to 14 s earlier bound it. A buffer lasts 6 to 8 s. Only adverts from before the failure
can therefore prevent a stall. Ideal PoPs advertise a quarter of their capacity at their viewers' mean bitrate: at most 23% of the audience, against 52% displaced.
The other 29% stall for about 7.5 s, which is 4,000 ppm of the run, as measured. The release inflated the adverts with viewers at the lowest rung on idle PoPs.
`headroom_kbps` replaces that, and ideal PoPs do not send it. The release's two tests of an ideal outage therefore run in the field world now.

## What gained nothing

| Attempt | Effect |
|---|---|
| Equal targets for all kinds of player unless the PoP is congested | -0.002, and 15% more stalls |
| A higher threshold for moving a standard player, whose bucket restarts at a gate | -0.003 |
| Moves by an 8 s mean of the congestion price | -0.001 |
| A third of `remote_cost` | 0.000 |
| The higher of two rungs for the faster sessions, in place of a random share | +0.002, and 3% fewer switches. Too little for two more constants. |
| A margin before a session's own ceiling rises | 1% fewer switches, for -0.003 |
| Hysteresis on the ceiling from the usual rate | The same trade as a lower share: 16 switches an hour for 0.004 |

Dividing the budget's ceiling by the segment's size was not tried. It would raise the nominal bitrate, but only by taking quality from the hardest scenes.

## Tuning again

Each policy got one more round of 168 pairs with 4,000 viewers. Its standard error of 0.002 hid all but four or five effects, so each policy then got
about eight variants by hand, along those effects. Triples are excess stalls in ppm / kbit/s / QoE, over `steady`, `herd`, `provider-outage` and `silent-brownout`.

| Policy | Before | After | Stalls in `provider-outage` |
|---|---|---|---|
| `mpc` (nearest variant measured) | 58 / 3,790 / 2.204 | 62 / 3,801 / 2.204 | 174 |
| `reactive` | 174 / 3,807 / 2.177 | 140 / 3,805 / 2.186 | 3,099 |
| `bandit` | 183 / 3,716 / 2.150 | 183 / 3,756 / 2.159 | 3,265 |

`mpc` reached 2.211 with more hysteresis and higher ceilings relative to the usual rate, but with 1.5 times the rung switches of `static` in `steady` on seed 1.
Lower ones gave 246 switches an hour against 266, but only the ceilings of standard and passive players were lowered. Five other values of
`module_usual_share` (0.6 to 0.8), and a `hysteresis` of 0.18, each failed some system test. `TestStaleCeilingsOutlastTheEndOfABudgetWindow` then keeps 65 to 75% of the bitrate in place of 90%,
or a second join is refused under a duplicate edge name. Neither is diagnosed.

Outside the outage, `reactive` has about 0.007 more QoE than `mpc`, and a tenth more stalls. The one-step variant keeps its earlier tuning, on top of the new defaults of `mpc`.

The release's test that `mpc` halves the baselines' stalls in an ideal brownout stays out. It has 275 ppm against 407 of `bandit`, and both refuse about 4% of the joins.

## What remains

- `kickoff` leaves 14% of the cap unspent, since its audience leaves unannounced. `static` picks its top rung knowing the whole run.
- `budget-partition` loses 0.13 to the fault. The allowances for a ledger outage pay for 130 s of reduced grants first, and leave about 1,100 kbit/s for the window's last 50 s.
- With 30 s buffers, 5 min windows and late meters, the final reserve is over a quarter of the cap.
