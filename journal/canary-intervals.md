# Confidence intervals for a canary

## Problem

The comparison gave two stall ratios and their viewer-hours. A stalled session stalls for many seconds in a row, and a few sessions make up most stalls, so hours say nothing about chance.

## Sessions as the unit, without a record of each

A sum of squares per session needs state that follows the session between edges. Instead a hash puts each session into one of 64 groups per arm, the same on every edge, and the spread of the groups gives the variance.
A HyperLogLog counts the sessions. Counting joins was not built: it misses those present at the start, and counts a resume twice.

## The interval

200 independent simulations for each row (field world, 2,000 viewers, 100 s), in which all sessions are steered and a hash divides them. The figures are the intervals of the stall ratio that exclude 0; 10 is right.

| World, share | Seconds as the unit | Student's t over groups | Gamma fit | Gamma fit with half a session more (chosen) |
|---|---|---|---|---|
| Provider outage, 50% | 67 | 9 | 11 | 10 |
| Provider outage, 5% | 103 | 53 | 57 | 5 |
| Steady, 50% | 32 | 2 | not run | 3 |
| Steady, 5% | 84 | 11 | not run | 5 |

A small canary often has none of the few badly stalled sessions, and then has neither stalls nor variance. We expected the gamma's skew to fix that, but only the added half session does. Its size comes from both arms.
A steady run has 4 stalled seconds, so no method can conclude much there. For bitrate and cost, the chosen interval excluded 0 in 6 to 13 of 200, and in 79 of 1,600 in all.
The command is `go test ./internal/admin/status -v -run EqualArms -seeds 200`.

## The true gain

`-run TrueGain -seeds 40` runs a canary of one half through a provider's outage, and through a peering fault. All 80 intervals covered the difference between the simulator's own stall ratios of those arms.
The gains test the interval and not the product: unlike the real module, a simulated one does not ask for another path when it is unsteered, so it stalls through the whole outage.

- **At first 3 of 4 missed in the peering fault,** with 9.5% for a true 8.3%. A module reports a stall's start at once and its end with its next report, which adds a second to each stall. The edge now leaves out that second.
  The mean gain is then 9.82 points for a true 9.76, and 22.7 for 22.4 in the outage.
- **The figure is about the players that report stalls.** In one outage it was 22% for the modules, where the whole unsteered arm had 12.7%, because the other simulated players fail over by themselves and send no CMCD.
  Counting those as never stalled, as before, happens to fit there, and hides all their stalls elsewhere. So the comparison states its coverage, and concludes nothing below half.
- **An interval does not carry over to another event.** The mean gain of the 40 seeds was in 39 intervals of the outage, but in only 14 of the peering fault, whose true gain ranges from 5 to 15 points.

## The arms share the cap

On real processes, with a canary of one half, the steered arm played 2,039 kbit/s and the rest 4,584. An unsteered session asked for its top rung, and the spend price lowered only the steered ones.
The interval was right about those arms, but the difference was not the effect of steering everyone.

In a canary, an unsteered session now follows the spend price, which the edge already has in its shard's plan, and nothing else of that plan. The table has the steered and the unsteered arm in kbit/s, for 1,000 simulated viewers,
`cap_ratio: 0.5`, a share of 0.2 and one seed.

| Players | Active mode | Before | The price alone | With `gated_ratio`, as for steered sessions (chosen) |
|---|---|---|---|---|
| Modules | 2,018 | 429, 4,476 | 1,976, 2,003 | the same |
| The field's mix | 2,008 | 432, 4,663 | 1,858, 2,004 | 1,958, 1,969 |
| Standard, behind gates | 2,027 | 394, 4,828 | 1,818, 2,072 | 1,968, 2,019 |
| Standard, without gates | 1,518 | 1,516, 1,643 | the same | the same |
| Standard, on shared playlists | 1,571 | 1,916, 1,674 | the same | the same |

With `cap_ratio: 2`, the first three rows are the same before and after. Shadow mode has no second arm, and is unchanged.

The last row stays biased (`canary-on-shared-playlists`), by 12% at a share of 0.5, and by 28% in minutes 5 to 10: no ceiling reaches an unsteered player there, and the steered arm gets what their manifests leave.
A cap for each arm would fix that, and was not built, since it doubles the ledger's pacing. A session that brings its own path takes no ceiling either, and the steered arm has to pay for it to keep the cap.
