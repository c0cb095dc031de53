# The money of paused manifests, and the excesses that remain

## Problem

A player that only its manifest limits returns from a pause without a seat. The ledger reserved the higher of the playing manifests and their recent peak. A joiner in a pause therefore added nothing to the reserve,
and the next round sold its seat again. On real processes, 100 passive players that paused for 70 s beside 100 joiners billed 147% of the cap.

Shared playlists held no peak at all, because a cut makes room for the players that return. At the lowest rung no cut is left, and a sold-out event billed 150%.

## The rule

`pause.go` follows two figures, each by itself: the number of the members of groups, and the spend of the other manifests.

1. Its loss is the arrivals less its growth. The turnover is the mean loss of the last 20 minutes, without the reserved pause. It comes from the meters too, so an audience without a reporting player has one.
2. A loss beyond the turnover that reaches a tenth of the playing rate within about 2 minutes is a pause. Up to twice the mean loss is tolerated, as far as joiners have recently come. A rise beyond the arrivals is a return.
3. The pause is at most the largest fall of the playing rate, and at most what the joiners of all times may still cost. It is reserved beside the joiners for 20 minutes, and shrinks with any turnover that is faster than that. A further fall is reserved for 30 s.
4. The paused players keep their share when a joiner's manifest is chosen, and are no departures. Members are reserved at the lowest rung.

The model world of `internal/ledger` has 100 declared viewers and windows of 4 minutes. The pause starts at 400 s, as many viewers join, and all return at a window's start. Cells are bill / cap for standard players, passive ones, and both.

| Pause | Before | After |
|---|---|---|
| All at once | 1.60, 1.40, 1.56 | 0.96, 0.91, 0.93 |
| 40% within 25 s | 1.12, 1.17, 1.09 | 0.95, 0.94, 0.95 |
| That, with joiners from its start and meters 60 s late | 1.19, 1.04, 1.17 | 1.00, 0.98, 1.05 |
| 60% of a sold-out audience, beside waiting joiners | 1.23, 1.06, 1.22 | 0.96, 0.96, 0.99 |
| All within 200 s, as fast as others join | 1.54, 1.28, 1.42 | 1.13, 1.23, 1.20 |

On real processes, the case of 147% bills 85%. Sold-out groups bill 79% in `steer sim`, not 150%.

The other side has sessions of a fixed length, and joiners that give up after 5 s. Cells are those joiners / the mean manifest in kbit/s.

| Steady audience | Before | After |
|---|---|---|
| Passive, 60 s, no join for 15 s, a cap of 4,000 kbit/s each | 0% / 762 | 0.2% / 2,015 |
| Standard, the same | 0.4% / 2,618 | 0.1% / 2,970 |
| Passive, 60 s, no join for 20 s in 90, a cap of 1,000 | 89% / 365 | 21% / 568 |
| Passive, 60 s, meters 60 s late, a cap of 1,000 | 91% / 365 | 85% / 365 |

**Cost.** If half of the viewers are replaced in one batch every 2 minutes, manifests fall from 3,090 to 2,520 kbit/s. If all are, under a cap of 1,500, standard players wait for 23% of their time instead of 7%, and passive ones for 84% instead of 18%.

### What failed

| Attempt | Result |
|---|---|
| No shrinking with the turnover | The first departures of an audience look like a pause. Sessions of 60 s lost a third to a half of their bitrate for 20 minutes. |
| A faster estimate of the departures that counts paused players | The pauses billed up to 1.45 again. |
| The sum of all sudden losses | Batches of half the audience added up to 84% of the cap within 8 minutes, and joiners got the lowest rung. |
| The fall from the peak of the last 4 to 8 minutes | Shorter manifests are such a fall too. The batches played 1,362 kbit/s. |
| No tolerance beyond the turnover | The same feedback: sessions of 4 minutes fell from 2,620 to 985 kbit/s. The pauses billed up to 0.07 less. |
| Every rise without arrivals as a return | A shard that was cut off for 15 s in a pause ended its reserve, and the bill was 1.22. A loss and a return that follow each other now cancel: 0.98. |
| Subtracting each round's cut of the groups, beside other manifests | Replaced before it was measured: noise would have drained the pause. The members are now counted apart. |

## What no rule can fix

The ledger admits by its messages alone. Let N players with manifests of rate r stop downloading, and M joiners need the lowest rung f, under a cap's rate C.
In one world the N have left. In another they return, which takes no message to steer and no seat. Until then, every report, reading and log line is the same in both, so a rule admits the same M' joiners in both.
If `M f <= C < N r + M f`, then `M' = M` exceeds the cap in the second world, and any M' that fits there refuses joiners in the first. No shorter manifest exists, and a stock player cannot be stopped. So each rule fails in one world, and can only choose which.

| The loss | The rule assumes | It fails as |
|---|---|---|
| Sudden | A pause, for 20 minutes | `mass_departure_reserved_as_pause`. `late_meters_lock_out_short_sessions` is the same case: a passive audience fills the cap before a meter shows any departure, and then leaves together. |
| No faster than the joins, or a second pause after joiners have come | Turnover | `joiners_take_paused_manifests`. Assuming a pause there reserves every departure for 20 minutes: with sessions of 3 minutes, more than six further audiences. |

The argument covers only the range in which even the lowest rung does not fit. Outside it, the lowest rung for every joiner would hold the cap in both worlds, at the price of that bitrate in every event with turnover. The rule does not pay that price, so the 1.13 to 1.23 above is not the least possible excess.

## An earlier rule, which was undone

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

## A stream of passive players behind a late meter

Passive players that stay, and ones that leave as fast as the others, send the same messages until a meter has reached them.

| Attempt: no arrival replaces an assumed departure | The test's bill | `late-meters.yaml`, where they do leave |
|---|---|---|
| Until the PoP's first reading of any time | 0.91 | No change, because its late meters have readings from before the event. So this would fix only the test. |
| Until a reading has covered a passive player | Not run | 17.9% of the joins refused, against none |

A departure rate that the ledger learns from the meters would help only after the meter's first delay.

So the doubt now shortens manifests, and refuses nobody. The expected departures that no reading covers keep their share, by the part of the covered ones that the meters have contradicted, and wholly before any is covered.
The test bills 0.71. Its earlier 1.40 came from a slow estimate of the departures: with the present one, and without this rule, it is 2.43.

The rule applies only without `expected_viewers`. Manifests for a declared audience fit the cap whoever stays (0.80 in the test), and `late-meters.yaml` would count five further passive audiences for its first quarter of an hour.
If the declaration is a third of the truth, the test bills 1.60. Without a declaration and without any meter, short sessions get the lowest rungs for good.

## Second tabs

Every viewer opens a second tab after a quarter of the window. Cells are bill / cap in windows of 2, 10 and 60 minutes.

| The cap pays for | The edges follow the spend price | They take all the credit that they can, as in the expected failure |
|---|---|---|
| 2.7 floors a viewer | 0.94, 0.96, 0.99 | 1.15, 1.21, 1.26 |
| 2.2 | 0.98, 1.00, 1.00 | 1.24, 1.30, 1.33 |
| 1.5 | 1.30, 1.29, 1.27 | 1.41, 1.46, 1.49 |

No faster reaction of the ledger helps. In the test, 44% of the cap is billed when the tabs open, and the two floors cost another 69%. Reserving a second floor for each viewer would halve the audience that a cap admits.
What remains is for a gate to refuse a tab that has no seat. It serves a valid token its floor without asking an edge, so that a failover works while no edge answers. That was [built later](bugs/second-tabs-take-no-seat.md).
