# Players without the module on a CDN without a gate

One standard provider without a gate made every standard and passive session reserve its manifest's peak for good. Manifests were short,
half of the cap stayed unspent, and joins were refused. [The manual](../docs/budget.md#pathways-without-a-gate) has the design.

Figures are simulations with `tools/study` and plant seed 1, given as QoE less that of `static` / stalls as a share of those of `static`. Generated
scenarios have 3,000 viewers in 2 regions, and were used for tuning. The planner, the estimates and the ledger changed during this work, and
the first table includes their effect.

| Set | f5af45f | After |
|---|---|---|
| Generated 1 to 30 (10-minute ones), 32, 40, 44, 49 | -0.357 / 0.162, below `static` in 20 of 31 | -0.022 / 0.085, below in 13 |
| Generated 25, where 99.8% of joins were refused | -3.115 | +0.109, none refused |
| Six shipped, 8,000 viewers, only basic PoPs | +0.103 / 0.336 | +0.119 / 0.320 |

## Attempts

| Change | Effect | Kept |
|---|---|---|
| A grant says whether it covers the manifest, and only then are ungated pathways listed. Joiners share the floors through a credit. | 31 generated: -0.357 / 0.162 to -0.096 / 0.240 | Yes |
| Floors kept for the viewers who have yet to join | Generated 44: 11,209 to 52 ppm | Yes |
| Manifests on the only gated provider limited by the credit too | 10 hard ones: -0.468 / 0.80 to -0.398 / 0.34 | Yes |
| Their ungated fallback counted even while they have none | Generated 32: -2.40 to -0.51. Five others lose 0.08 to 0.21. | Yes |
| A gated premium provider counted as the second gated one | 18 scenarios: -0.013 / 0.143 to -0.042 / 0.289. Generated 6 and 19 gain 0.2, but 30 and 32 refuse joins. | No |
| Manifests up to 1.3 times the cap's mean bitrate | Basic PoPs: `kickoff` 8,627 ppm against 1,663. These players stall at high rungs, and no ceiling makes room. | No: 0.8 |
| 0.65 times | Basic PoPs: stalls 0.313 to 0.244, but `steady` falls below `static` | No |
| 0.7 times, and 0.6 of the device's top | Basic PoPs: stalls 0.192 at the same mean QoE, but `steady` is -0.024 and `kickoff` -0.136 | No |
| Urgent moves to an ungated premium PoP ask the ledger for money | Their refusals throttled everyone. `peering` with only standard players: -0.217 | No: they get spare floors |
| The credit in money | The first joiners of a burst see no audience, and left so much that 6% could not leave a dead provider | No: it counts shares |

Pathway clones were not used. Shaka Player ignores them, and a clone cannot carry the CDN's signature to relative segment URLs. So the manifest lists
every pathway, gated ones first, and the steering reply selects. dash.js takes an unlisted pathway while all listed ones fail, which is a known gap.

## What remains

The floors of a later window must fit its cap even if every segment has the peak size, and nothing can stop a player on an ungated CDN. With a
peak of 1.6, an audience that all needs such a pathway can spend at most 0.87 / 1.6 of the cap at its largest. `static` picks its top rung
after seeing the bill. Of the 13 scenarios below `static`, 11 have fewer than two gated standard providers.

A declared bound on a rendition's mean over minutes would lower the charge. Charging 0.8 of the peak, which is about what such a bound allows in a 10-minute
window, gained 0.046 over 24 scenarios and lifted none above `static`. It was not built, since the ledger would also have to reserve the burst.

## On held-out scenarios

Four of the generated scenarios 101 to 133 have no gated standard provider, and three of them refuse 24 to 77% of their joins (100,000 viewers, 47cde83). In 113,
the floors alone are 1.03 of the cap at the expected audience. In 120 and 131, a regional surge arrives while they are at 0.8 to 0.9.

Manifests were then made to leave the shortest manifests' floors for a larger audience than expected (3,000 viewers, 8 regions, QoE):

| Room for | 120 | 131 | 32 | 40 |
|---|---|---|---|---|
| No surge, kept | 1.166 | -1.260 | 1.519 | 1.298 |
| 48% more viewers | 1.133 | -1.251 | 1.453 | 1.297 |
| 80% more | 1.065 | 0.220 | 1.200 | 1.253 |

The shortest manifest still costs the retry rate, so shorter ones free too little. A remedy needs a lower bound on what such a player can
download: a byte limit at the CDN, or the meters' evidence of retries. Seeds 113, 120, 127 and 131 are no longer held out.
