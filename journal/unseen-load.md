# Unseen load, and surges without a gate

## Problem

Generated event 307 stalled twice as much as `static`, and incidents 402, 408 and 410 up to 16 times as much on shared playlists. Events 303 and 315 refused 7% and 18% of their joins.
Cells are stalls in ppm / kbit/s / QoE from `steer sim`. "Before" is 44b76510. Events have 1,500 viewers. One run's stalls vary by about 10%.

## Event 307: the planner did not know of passive players

The first guess was that the tops were too high for its uneven segments. In 12 minutes of the event, shorter ones gained nothing until the bitrate was that of `static`. A count of the stalls by PoP then showed that nearly all were on the
ungated provider. Its largest PoP had 270 viewers, where `static` sent 212, and a shorter manifest sent it still more. Its logs are 30 s late, so the planner knew of 80. The capacity filter learned the rest only while requests queued, and forgot it
between two runs of large segments. The PoP then looked idle, and attracted the next joiners.

| Option, on those 12 minutes | Result |
|---|---|
| `static` | 2,820 / 2,129 / 1.76 |
| Before | 8,784 / 3,136 / 1.87 |
| The limit for capacity also for joiners behind a gate | 7,347 / 2,956 / 1.87 |
| That, and a share of the capacity that falls with the measured deviation of the sizes | 8,402 / 2,781 / 1.78 |
| That first change, and a share of 0.65 | 2,893 / 2,397 / 1.80 |
| **Each edge models the passive players that it has sent to a PoP** | 3,741 / 3,247 |
| The model, and the share that falls with the deviation | 2,917 / 3,165 / 2.09 |
| The model, and a share of 0.8 | 2,975 / 3,179 / 2.09 |

The model adds each join, and takes its departures and pauses from the region's players that report. It needs no late data. A first version divided each change by the mean of the two counts, and noise then lost 1% of the players a minute.
A constant share did as well as the measured one, so that was deleted. In seven other events of 14 minutes, the model alone lowered the stalls in six (by 12 to 80%), raised them by 19% in one, and changed the QoE by 0 to +0.15.
A share of 0.8 cost up to 0.07 of QoE there, so it is 0.85.

The model also corrects the capacity estimates, which had been too low by the unseen load. That had withheld 4% of the match's bitrate. Part of that gain went to fewer stalls:

| `match.yaml`, seed 1; shares of money and capacity | Result |
|---|---|
| Before: 0.95, 0.9 | 937 / 3,558 / 2.15 |
| The model: 0.95, 0.9 | 1,000 / 3,715 / 2.18 |
| 0.95, 0.85 | 997 / 3,706 / 2.18 |
| 0.95, 0.78 | 898 / 3,611 / 2.17 |
| **0.9, 0.85** | 855 / 3,647 / 2.17 |

On shared playlists the model gained nothing: in ten incidents it changed the stalls by -7 to +24%, and lowered the QoE by up to 0.08. It is not used there.
A higher cost of a premium PoP for passive joiners (5, not 2) changed nothing measurable.

## Surges on shared playlists

A log of the ledger's rounds showed three causes:

1. **A cut freed no money for minutes.** The reserve held a three-minute mean of the manifests, for players that return from a pause. Another cut makes room for those, so groups now hold none.
2. **A lowered seat limit made edges drop every seat.** The shard subtracted the seats from a total that the edges had already reduced. Forty refused joiners went from edge to edge in step, always to one that had just dropped its seats,
   and waited for 4 minutes. A slice now states the seats that may be held.
3. **Ceilings rose while joiners waited.** The share followed only the reserve, by a taper so steep that a steady audience oscillated between two rungs. It is now an integrator, to which the waiting share of the viewers adds.

| Stalls, ppm | 402 | 408 | 410 |
|---|---|---|---|
| `static` | 952 | 666 | 2,576 |
| Before | 15,629 | 6,695 | 3,869 |
| All three, cutting by 2% a second while joiners wait | 4,987 | 923 | 402 |
| By 7.5% a second, up to half | 3,533 | 665 | |

The three were not measured apart. The largest cut is 40%: half failed the test that a halved cap leaves a quarter of the bitrate.

The end of a ramp to exactly the expected audience forecast a minute more of its growth, and took all groups to the lowest rung. That growth now ends at the expected audience for 18 s longer. The same rule for manifests
doubled the refusals of event 303, whose surge follows a pause, so only groups have it.

## Surges on manifests: a bound

A seat has no end, so each joiner has to fit the next window beside all who play or have paused. In event 303 those reserve 0.88 of the cap's rate, and the surges add about 1,550 viewers whose lowest rungs cost 0.20.
Refusals began when the sum reached 1.00, although the present window had 1.25 left. In 315 the lowest rungs need about 0.35. So the joiners would have fit only because they left again, which no rule can know.
Room for them needs manifests that are 10% and 30% shorter in every event. The share of 0.9 does not give that: the correction for earlier manifests already held the audience near it. The refusals of 315 went from 18.3% to 16.8%.

## Results

All changes together, on events whose seeds were not used for tuning:

| Event | `static` | Before | After |
|---|---|---|---|
| 601 (with the rule for ramps on manifests too) | 918 / 3,456 / 2.17 | 902 / 3,441 / 2.14 | 571 / 3,409 / 2.17 |
| 603 | 4,992 / 4,803 / 2.07 | 1,647 / 3,277 / 1.72 | 1,144 / 3,136 / 1.60 |
| 604 | 4,091 / 5,089 / 1.93 | 1,427 / 4,559 / 1.91 | 1,373 / 4,525 / 1.90 |
| 606 | 996 / 3,747 / 2.38 | 282 / 3,154 / 2.20 | 166 / 3,085 / 2.20 |

Event 307 went from 10,489 / 3,018 / 1.78 to 3,096 / 3,150 / 2.07; `static` has 4,744 / 2,122 / 1.69. On shared playlists, seed 1 of the match has 204 / 3,648 / 2.18.
Seeds 1 to 5 of `match.yaml` stall 830, 1,003, 1,244, 1,374 and 908 ppm: a mean of 1,072, against 1,209. Incidents 402, 408 and 410 stall 4,968, 758 and 831 ppm, so the first two still exceed `static`.
Event 303 became worse: it refuses 8.0% and stalls 1,641 ppm, against 6.9% and 1,395.

Event 603 shows what withholds most of the bitrate after a surge. The ledger cannot tell the surge's departure from a pause, so it reserves 0.95 of the cap's rate for 15 to 30 minutes while the manifests spend 0.45. Joiners get the
lowest rungs meanwhile, and keep them. Why that costs 0.11 more QoE than before was not traced.

## Spare seats and unpaid ceilings

Since edges keep their seats, one plan of fuzz seed 95904 leaves the edges 48% of the credit that they could use, where the oracle requires 50%. A restarted edge's credit is stranded, and the ceilings that lack credit then look like
a surplus, which spare seats take. Three ways to subtract that demand were tried and dropped. All of it, from the surplus or from the window's rest, made joiners wait in seed 973. Only its part beyond twice the paid ceilings, a factor
that was chosen because both seeds passed with it, failed seed 180 and billed 1.0006 of the cap for second tabs, for which the spare seats pay.

## A late report

The reshuffled fuzz seed 16 found an older fault. An edge answered a module's report that was 20 s old. The player discarded the reply, but its gate got that grant, four rungs below the one that the player had from another edge.
An edge now pushes nothing for a module's report that is over 8 s old.

## The final evaluation

[The manual](../docs/control.md#whole-events) has the totals for seeds 501 to 530, at 45f64ed7. The match has 1,078 ppm, and 246 on shared playlists. Eight events miss a goal:

| Event | Refused | Stalls, against `static` | QoE less that of `static` | Conditions |
|---|---|---|---|---|
| 522 | 48% | 88,361 / 1,165 | -3.04 | No surge. Sessions of 5 minutes, meters 15 minutes late, and a bill of 69%. Before: 40% and 63,728. A small case refuses 19% with meters five sessions late, and 0.6% with meters 20 s late; departed viewers' floors are the probable cause. |
| 518 | 8.4% | 9,441 / 1,109 | -0.64 | The same, with a bill of 77% |
| 529 | 4.8% | 11,085 / 275 | -0.47 | A surge, with such sessions and meters |
| 508 | 4.0% | 2,567 / 1,020 | -0.24 | A surge |
| 513 | 0 | 141 / 127 | +0.19 | Its bitrate is 45% higher. |
| 517, 523, 525 | Under 0.1% | Fewer | -0.21, -0.14, -0.22 | Not traced |
