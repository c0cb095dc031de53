# Pacing

## Problem

Spend the cap at a constant bitrate level, through about 5 s of dead time, with demand curves that are somewhat wrong, an
unknown audience, and no measurement older than about 11 s.

## The controller

| Option | Result |
|---|---|
| Multiply the price by the spend error | Rejected on paper: an integrator never forgets a measurement, and its gain must be tiny with this dead time. |
| Clear the demand curves only | With bids 20% high, the remaining money corrects the error too late: spend ratio 0.960, bitrate 2,875 to 4,500 kbit/s within one window. |
| Clear them, corrected by metered over predicted spend *at the levels in force during the measurement* | 0.981, and 3,405 to 3,531 kbit/s. Chosen. |

With the real planner, whose bids are within 2%, the correction matters less: 0.9809 against 0.9792, and a bitrate in the
window's last 20 s that is 0.2% against 4.1% above the minute before. Fading the target to its previous value in the last
14 s gained nothing measurable in `steady`; it is there so that the last seconds do not divide an error by almost zero.

The correction assumes 3 s from level to requests. After a step of the audience, the level is within 2% in 15 s at that delay and in
40 s at 5 s. It rings for 2 min at 8 s, and still converges at 10 s.

## Corrections

| Symptom | Cause | Fix |
|---|---|---|
| In `provider-outage` the level jumped from 7,000 to 37,000 kbit/s, spend overshot by 26%, and the last seconds sagged by 41%. | The curve is flat there, so a 1% surplus cleared at a huge level. Moves to premium paths then raised the spend slowly, like an integrator. | The level rises by at most the relative surplus each second. The window now ends within 1%. |
| A burst of 25% after a throttled window end. | The throttle lowered the meter, and the correction read that as low demand. | The level does not rise while the measurement includes throttling. |
| A 17% dip after a partition, or under a new leader. | The correction restarted at 1. | The last level is in the log, and counts as in force. |
| With a growing audience, spend ran 3.5% above target and the window ended in a 40% sag. | Bids describe an audience 8 s older than the one that plays at the level. | Divide by the forecast growth over 8 s. |
| A 19% dip at start-up. | Guessed: the first level cleared bids made from a few reports. | Start at the even bitrate. That left 13%, and up to 30% in generated scenarios. It is removed again. |
| The same dip. | The first summary counted 15,800 of 10,000 viewers. A new telemetry window divided by the time since its first batch *arrived*, which omits that batch's 100 ms. Money and capacity were both priced for that audience. | Count the 100 ms. What remains is 1% for 3 s. Waiting for a whole report interval gave 0.7%, but broke the 5 s from a cluster's restart to its first decision. |
| After each change of the ledger's leader the level went from 5,500 to 17,000 for 15 s, and the bitrate rose by 11%. | The new meter had one reading per PoP, so the rate was near 0 and the correction 0.25. | Hold the level until the meter covers its 4 s. |
| The target fell by 1% to 2.5% after an edge's restart and at start-up. | The settlement counts unknown buffers as empty, and pacing assumed that they would still be at the window's end. | Plan with the lowest backlog of the last 28 s, and fade to the current one before the end. |
| With no telemetry and no meters, an edge's restart cost 31% of the bitrate for good. | Sessions that had changed edge counted at both, so the limit without shards throttled. | Silent sessions are outside that limit. |
| The level wandered by 1% with a constant audience of 10,000. | Churn exceeded the fixed threshold of 0.5 viewers a second. | The threshold grows with the square root of the audience. |

## The forecast

Loss of mean ln(bitrate) against the best constant level, with an ideal plant (`TestForecastLimitsTheLossOfQuality`). The
match has the audience of `kickoff`: a ramp from 25%, a surge, and an exit of 80% in the last 90 s.

| Growth fades over | Ramp | Match | One-hour ramp |
|---|---|---|---|
| 1 s (no trend) | 0.0078 | 0.0928 | 0.0213 |
| 30 s | 0.0057 | 0.0940 | 0.0204 |
| 60 s | 0.0046 | 0.0962 | 0.0195 |
| 120 s | 0.0045 | 0.1015 | 0.0180 |
| 240 s | 0.0077 | 0.1112 | 0.0154 |

The guess was that the prior for a kickoff would matter. It hardly does: while the audience is small the level is saturated
anyway, and an error of level costs only its square. 30 s was chosen because 60 s dipped by 17% during a regional surge.

The match's loss is the unannounced exit, which leaves 8% unspent. A prior that audiences leave would recover some of it, and
would put a sawtooth into every ordinary window, so there is none. The operator's curve is what helps:

| Curve | Loss |
|---|---|
| None | 0.095 |
| Right | 0.001 |
| Two minutes early | 0.092 |
| Twice the real audience, on the ramp | 0.004 |
| An exit that never comes, on a steady audience | 0.024 |
| Four times the audience, which never comes | 0.080 |

Growth is joins minus departures, not the change of the session count. An edge's death moves that count by its whole
share within seconds, first down and then up.

### Declines, and a hedge against an exit

The same ideal plant, with departures seen 14 s late as the edges see them. "Random" is 200 audiences drawn like the generator's,
which rise and then fall to between 30% and 100%. The hedge multiplies the forecast by exp(-t / its time constant).

| Forecast | Random: loss, spend | Match: loss, spend | Constant audience: first over last bitrate |
|---|---|---|---|
| Growth only | 0.0303, 0.985 | 0.0946, 0.924 | 1.00 |
| Declines too (chosen) | 0.0271, 0.989 | 0.0938, 0.925 | 1.00 |
| Declines x 1.5 | 0.0269, 0.989 | 0.0938, 0.925 | 1.00 |
| Hedge of 10 h | 0.0298, 0.985 | 0.0938, 0.925 | 1.02 |
| Hedge of 2 h | 0.0281, 0.987 | 0.0907, 0.928 | 1.10 |
| Hedge of 1 h | 0.0265, 0.989 | 0.0871, 0.932 | 1.20 |
| Hedge of 10 min | 0.0291, 0.998 | 0.0647, 0.961 | 2.31 |

No hedge reaches 0.98 in `kickoff` without a sawtooth. Until 510 s that run equals one whose audience stays. From then on its viewers
take about 60 s of spend at the top rung, of the 107 s that the other run needs. A policy that ends `kickoff` at 0.98 therefore gives the other
audience about 40% less for its last 90 s.

An edge also counts as departures the sessions that a sibling has adopted, so a drain looks like an exit of half the audience. A decline therefore
counts only as far as the shards' viewer count falls too. That needs bids that are 3 s older, which the price's timestamp shows.

## The level during an incident

While a PoP is down the level rises to 11,000 to 18,000 kbit/s and buys premium bytes, and afterwards it is 6,000. A constant level should be better.
Change of QoE, at 12,000 viewers in 4 regions:

| Option | `herd` | `provider-outage` | `silent-brownout` | `budget-partition` | Result |
|---|---|---|---|---|---|
| Above the top rung, rise by at most 0.5 / (time left) a second; one seed | +0.005 | -0.021 | -0.061 | -0.002 | The players cannot use the savings later: `silent-brownout` spends 0.85. |
| The same with 1.5 | +0.004 | -0.001 | -0.013 | +0.001 | |
| Shards also bid their demand with no PoP full, and incidents are assumed to fade over 400 s; 3 or 4 seeds | +0.005 | -0.001 | +0.001 | -0.001 | A higher final rate needs a larger reserve, so each window spends 0.05% less. |

I expected 0.004 in each. Neither was kept.

## The reserve at a window's end

With 2 s segments it was 5.9 s of spend: backlog 2.65, retry reserve 2.1, unused ceilings 0.55, margin 0.4, buckets 0.15. With 6 s segments it is
5.2 + 6.3 + 1.1. All but the margin are worst cases that the promise covers.

| Margin | Unspent, 10,000 viewers | Deepest sag: constant audience, ramp | The same at 1,000 viewers with 6 s segments |
|---|---|---|---|
| 0.4 s | 5.50 s | 0.1%, 2.3% | 0.7%, 3.2% |
| 0.2 s, and no 1.5% above the held ceilings (chosen) | 5.26 s | 0.0%, 2.8% | 0.7%, 3.6% |
| 0 | 5.09 s | 0.1%, 2.4% | 1.3%, 23.6% |

These are 2 min windows and two seeds. The ramp's 2% to 4% is its steady decline of bitrate. With 30 and 100 viewers, 0.2 s let 3 of 16 runs sag by
11% to 14%, against at most 6% before, so the margin has another 2 s divided by the square root of the audience. Larger savings were worked out on paper, and not built:

| Option | Would save | Why not |
|---|---|---|
| Players fetch whole segments, so on average half a segment of their room stays empty. | 0.9 s; 2.8 s with 6 s segments | Live players request in step, and then it saves nothing. It is also unsound while ceilings step down. |
| A failure costs extra only if its retry starts in the window. Edges would report the age of the requests in flight. | Nothing; up to 5.5 s with a 12.5 s retry interval | It needs a retry interval above about 9 s. The default is 0.5 s. |
| Players always retry at the lowest rung. | 1.9 s; 5.5 s | Most players do not, and the simulated one is specified not to. |
| Shorter report intervals in the last seconds. | 0.6 s | Doubles the load of every edge at the same instant. |

## A growing audience at a window's end

10,000 viewers and a 5 min window. Stalls are viewer-seconds from 270 s to 330 s, and nearly all are waiting joiners.

| Audience | Segments | Before | Ceilings leave the joiners' cost unused | That cost is also requested (chosen) | In mid-window |
|---|---|---|---|---|---|
| +0.5% a second across the boundary | 1 s, 2 s, 6 s | 0, 0, 16 | 17 with 6 s | | |
| +43% from 272 s to 287 s | 1 s, 2 s | 1, 0 | | | |
| The same | 6 s | 1,048 | 667 | 45 | 12 |
| +25% from 288 s to 298 s | 2 s | 7 | 3 | 22 | 0 |
| The same | 6 s | 2,589 | 1,716 | 698 | 4 |

A joiner fills its whole buffer, 30 s at the lowest rung, from the bucket. At a window's end the bucket holds 0.125 s, and the 2% of unused allowance
refilled it for 60 of 200 joiners a second. The last row also shows the price: a higher allowance needs a higher retry reserve, and the bitrate touches
1,050 kbit/s instead of 1,430 (1,610 in mid-window). The ramp has no sag or burst: the bitrate falls by 0.2% a second up to the boundary.
