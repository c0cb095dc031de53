# Which evidence may name a cause

## The problem

Incidents named causes that were false. Replays of one ledger's statuses from `scenarios/field/peering.yaml` and the incident tests' `mixed.yaml` showed:

| Case | Before | After | True |
|---|---|---|---|
| Last mile in `mixed.yaml`, 4,000 to 100,000 viewers, seed 1 | 73 s to 265..287 s | 73 s to 176 s | 70 s to 170 s |
| Last mile of r06 at 4,000 viewers, seeds 1 to 3 | Missed, or called peering | `last_mile` in all three, ending at 403..448 s | 200 s to 400 s |
| Healthy PoPs with a warning or worse in `peering.yaml` | 13 to 15, and one incident of 9 | 0 | 0 |
| Bitrate in the peering fault of bravo, 16,000 viewers | +591 kbit/s | -2,125 kbit/s | A fall from about 3,500 to 1,400 |
| A failure of the origin | 3 incidents | 1 | 1 |

The figures for "after" come from the recordings on which the limits were chosen, so they are no independent test. A fourth seed then showed a healthy PoP as silent after a run of lost reports, so that finding now waits 3 s more.
Two later seeds changed nothing. In one, other tenants really took 61% of a PoP for 6 s, which the test counts as false blame, and the last mile of r06 at 4,000 viewers was recorded with an unknown cause.
In the other, that last mile was dated 21 s late.

## The end of a last-mile fault

The only signal was the share of viewers far below their own usual rate. That rate adapts, so the share fell from 33% to 8% while the fault lasted, and each run of
large segments raised it again. The rule waited for 90 calm seconds, and dated the end by the last of them.

Shards now send each link's absolute download rate. It is as noisy, by a factor of 2 across the whole service. Its ratio to the region's other ISPs is not: 1.1 before
the fault, 0.58 during it and 1.15 after. The end is the start of a run of evidence for a repair, which a troubled second reduces and does not reset.

## Small regions

The typical ISP was the median of those with 5 viewers on a provider. With 160 viewers in a region, those were nearly the five that had failed. Smaller ISPs now vote in pools.
A suspicion that had to keep its full strength for 8 s still missed one seed of three, so half of it now continues one.

That made a false finding of peering, for an ISP whose viewers had all moved to one provider and congested it. Requiring 3 severe seconds of every link removed it, and also
1 or 2 of 15 true ISPs, whose viewers leave sooner. It now applies only in congestion.

A pool at first had one vote, so the failed ISPs still held about half of the votes. In `peering.yaml` at 4,000 viewers, the typical share on one provider was 0.2
although about 20 of its 25 links had no troubled viewer. That cancelled the excess there, and a fault of the last mile was missed, or blamed on the other provider's peering.
Each link of a pool now has a vote. Replayed on the same reports, the typical share is 0 and the fault has a finding after 13 s. Two other seeds and `mixed.yaml` keep their findings.

## Blaming a PoP

Healthy PoPs turned critical for 2 to 19 s in runs of large segments, also at 100,000 viewers, so a larger sample is no cure. The PoP's reported load contradicts such an estimate, but many
PoPs report none. Time separates the cases, so a measured fault is a suspicion at first. That delays `SteerPopImpaired` by up to 30 s for a single PoP on which nobody stalls.
A suspicion ends with its evidence, so a restart of the pop-agents can no longer prolong one into an incident.

## Players that reach no edge

The first attempt compared the PoPs' load with the counted viewers. Unreachable players lower their bitrate, and segment sizes move the load by 15%, so the rise was at the
limit of the noise. With the pop-agent's own model of the load it found 1 loss in 3 seeds, and no false one in 6 departures and pauses. The status now reports the drop and no cause, and an incident lists the missing viewers
beside the counted ones.

## Passive players with late logs

A session's lines reach any edge, so edges cannot add their counts. They sample the 1,024 sessions with the lowest hashes, which a ledger can merge. A window by the lines' own times
was rejected: nothing says when a CDN's log is complete, and one prompt server would move the window past all others. The window is one of arrival instead. Counting every session in it would
add the joiners of a minute, which is 20% for sessions of 5 minutes, so each counts by its span relative to the median span.
