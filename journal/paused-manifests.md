# The money of paused manifests, and two excesses that remain

## Problem

A player that only its manifest limits returns from a pause without a seat. The ledger reserved the higher of the playing manifests and their recent peak. A joiner in a pause therefore added nothing to the reserve,
and the next round sold its seat again. On real processes, 100 passive players that paused for 70 s beside 100 joiners billed 147% of the cap.

Shared playlists held no peak at all, because a cut makes room for the players that return. At the lowest rung no cut is left, and a sold-out event billed 150%.

## The rule, which was undone

The rule below is 58c0a6c9. A model-run test then found that it locks out a steady audience with no fault. With 100 passive viewers, sessions of 60 s and a cap of twice their spend, nobody joined for 15 s. 100 s later, 148 of 150 joiners
were refused. Standard players fell from 2,000 to 391 kbit/s. The usual departures were estimated too low, so the peak outran the audience and the pause never ended. With sessions of 4 minutes it began after 5 minutes.

It was also incomplete: players that paused one by one over 200 s, as fast as others joined, never looked like a pause, and billed 128%. We undid it, since a short dip is far more common than the return of a replaced audience.
Not tried: to bound the held amount by the largest fall of the playing rate, or to end the pause once that rate stays flat although joiners arrive. The figures below are those of 58c0a6c9.

1. While the manifests are under 90% of their peak, the joiners less the usual departures add to that peak. The sum of those additions is never negative.
2. The model of all joiners, which limits the reserve, applies no departures to the paused part. A pause itself raises the measured departure rate, and that had released the paused players within minutes.
3. Groups follow the same rule for their number of members, priced at the lowest rung. That reserves nothing while a cut can still make room.

| Bill / cap | Before | After |
|---|---|---|
| Real processes, passive players | 1.47 | 0.88 |
| `TestJoinersDoNotTakeTheManifestsOfPausedPlayers`, standard and passive | 1.37, 1.50 | 0.96, 1.001 |
| Four pauses in a row, each with as many joiners | 1.78 | 1.43; 1.77 without rule 2 |
| Sold-out groups with a pause; three seeds, with and without passive players | 1.26 to 1.64 | 0.82 to 0.98 |

## What it costs

Generated whole events at 400 viewers, one run each. Each has a pause of 15 minutes. Cells are refused joins / kbit/s / stalls in ppm.

| Event | Before | After | Without the usual departures in rule 1 |
|---|---|---|---|
| 510: sessions of 7 min | 0% / 1,478 / 233 | 0% / 1,417 / 228 | 0% / 912 / 169 |
| 516: the same, and a third pause | 0.17% / 3,835 / 355 | 0.82% / 3,721 / 355 | 0.87% / 2,511 / 288 |
| 522: 5 min, and meters 15 min late | 59% / 991 / 135,000 | 56% / 1,022 / 244,000 | 73% / 654 / 229,000 |
| 522 on shared playlists | 8.6% / 837 / 10,500 | 5.3% / 856 / 2,860 | |

Event 522 is the known issue `late_meters_lock_out_short_sessions`. An earlier form of the rule changed the QoE of events 507 and 513 by under 0.01, and nothing in 507, 510 and 513 on shared playlists.
At 1,500 viewers, the match stalls 913 ppm instead of 833, which is within the spread of its seeds, and bills 92.9% instead of 92.5%. `late-meters.yaml` refuses 0.03% of the joins instead of none, and `ledger-outage-churn.yaml` none.

On real processes, `TestStockPlayersComeAndGoWithoutGates` spends 0.44 of its cap instead of 0.48, in one run each, and no joiner waits over 10 s.

That earlier form let the usual departures take the peak below its value at the start of the pause. It raised the bill of `passive_stream_behind_late_meter` from 1.40 to 1.58 and 1.67; it is now 1.27.

**Still open.** A pause that outlasts the peak's 15 to 30 minutes, or that is under a tenth of the audience. Sold-out groups also bill up to 1.05 of a window of 2 minutes without any pause, in one seed of three.
The cause is a run of large segments: with equal sizes all three bill 0.91 to 0.93. A reserve for that would refuse joiners in every sold-out event, and was not tried.

## A stream of passive players behind a late meter: not fixed

Passive players that stay, and ones that leave as fast as the others, send the same messages until a meter has reached them.

| Attempt: no arrival replaces an assumed departure | The test's bill | `late-meters.yaml`, where they do leave |
|---|---|---|
| Until the PoP's first reading of any time | 0.91 | No change, because its late meters have readings from before the event. So this would fix only the test. |
| Until a reading has covered a passive player | Not run | 17.9% of the joins refused, against none |

A departure rate that the ledger learns from the meters would help only after the meter's first delay.

## Second tabs

Every viewer opens a second tab after a quarter of the window. Cells are bill / cap in windows of 2, 10 and 60 minutes.

| The cap pays for | The edges follow the spend price | They take all the credit that they can, as in the expected failure |
|---|---|---|
| 2.7 floors a viewer | 0.94, 0.96, 0.99 | 1.15, 1.21, 1.26 |
| 2.2 | 0.98, 1.00, 1.00 | 1.24, 1.30, 1.33 |
| 1.5 | 1.30, 1.29, 1.27 | 1.41, 1.46, 1.49 |

No faster reaction of the ledger helps. In the test, 44% of the cap is billed when the tabs open, and the two floors cost another 69%. Reserving a second floor for each viewer would halve the audience that a cap admits.
What remains is for a gate to refuse a tab that has no seat. It serves a valid token its floor without asking an edge, so that a failover works while no edge answers. That was [built later](bugs/second-tabs-take-no-seat.md).
