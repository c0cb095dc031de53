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
| A 19% dip at start-up. | The first level cleared bids made from a few reports. | Start at the even bitrate. The dip is now 13%, and begins before the first price. |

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
