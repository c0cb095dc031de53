# The money of ceiling groups

A group's ceiling authorizes spend, but the ledger neither issued nor knew it. The planner derived it from the rate that is meant for a joiner's manifest.
So a raise was unpaid, a cut needed a plan, and the ledger kept passive players at the price of their join. Model-run tests billed 165 to 288% of the cap, and other runs refused most joiners with money left.

## The design

1. Members have a count and a weight, which is their spend divided by the cost of their group's rung. Shards report that cost, and the ledger reprices the unseen members and late readings with it.
2. A round issues three rates: the one to which groups are cut, the one for a freeze, which ignores the target and any forecast, and the one up to which they may rise.
3. A raise is part of the audience from the round that permits it until every shard has later terms, so `checkPromise` covers it.

The planner's demand curve, the pacer's price, the first ceiling and the integrator that made room for joiners no longer concern groups.

## What was tried

| Step | Result |
|---|---|
| A prototype reserved, after the slices, the raise of all groups to their share | The reserve was not held until the shards had newer terms. On whole events with only passive players it refused 2.4 to 2.7%, since no spare seats were left. |
| Holding the funded *rate* | Weights grow in a surge, so the reserve grew past the cap: 110% committed, and 51% refused. The hold is now an amount. |
| Funding only what a shard asks for, unless the cap pays for the top rung | Nobody waits in the same surge. A raise under a binding cap takes a round trip more. |
| A minute of forecast growth, as for manifests | A burst of joins cut the groups to a third of their share. A cut frees its money in about 5 s, so they use 15 s. |
| Ending the forecast's limit at the expected audience | A ramp's end cut the groups to 30% for 10 s. Restored. |
| Counting unseen joiners as growth | Unannounced passive audiences went from 8 to 21% refused to 0 to 5%. |
| Counting silent members | Without them, the ledger's bound was 39% of the bill while the shards were down. |
| Trusting a meter's dip | A pause of passive players was given away as a raise: 117% billed, against 109% before the change. |
| Reserving every dip for 15 to 30 min | 10% less bitrate for passive audiences, since the sizes of the segments look like dips. A tolerance of 10% regained most of that. |

## What a cut saves

A raise adds at most in proportion, but a cut saves nothing on a member that plays below it. The only bound, `min(spend, count x rung)`, keeps cutting until every member counts at its rung, after any cut at all; it was not run.
So the members' shortfall from their rungs is multiplied by a power of the cut. Eight runs had phones and televisions, meters 4 min late, and a cut of the cap to 30 or 60%.

| Power | Highest bill | Runs whose bound was below the bill | Passive match: kbit/s, announced and not |
|---|---|---|---|
| 1 | 124% | 5 | 1,733, 1,660 |
| **2** | 83% | 4 | 1,692, 1,625 |
| 3 | 79% | 1 | 1,650, 1,528 |

`cut_saves_less_than_counted` stays a known issue.

## Results

`scenarios/match.yaml` with shared playlists, 500 viewers and seed 1, before and after. The second figures include the changes of [the standing rate](standing-rate.md). No run had a violation.

| | Stalls, ppm | Refused | QoE | Highest bill |
|---|---|---|---|---|
| As it is | 227, 245 | 0.23, 0.06% | 2.14, 2.13 | 80, 80% |
| Half the cap | 393, 99 | 1.59, 0.11% | 1.63, 1.61 | 97, 98% |
| That, with meters 15 min late | 163, 95 | 1.71, 0.06% | 1.62, 1.60 | 95, 94% |
| Half the cap, all passive | 131, 129 | 0, 0% | 1.50, 1.49 | 79, 76% |
| That, with no expected curve and meters 5 min late | 191, 134 | 0.34, 0% | 1.48, 1.45 | 77, 76% |

A sweep of 60 events of 10 minutes drew the players, the cap and its cut, the meters' delay, gates at one provider, and one of nine faults.

| | Before | After |
|---|---|---|
| Bills over the cap | 2 | 0 |
| Mean of the refused joins | 15.9% | 1.3% |
| Events that refuse over 2% | 27 | 8 |
| Mean stalls, ppm | 84,012 | 3,040 |
| Mean bitrate, kbit/s | 2,146 | 2,216 |
| Events with any violation | 10 | 2 |

The worst that remains refuses about 40% in a surge under a cap that was then halved to 600 kbit/s for each expected viewer; it was not traced. In both violations, which the old code had too, the ledger's bound was under 1% below the bill.
Those had standard players behind meters that were 10 min late, and the ledger counts segments at their mean size.
