# Expiring credit

## The problem

Each session had a reservation without an end, which belonged to an edge process and was freed by inference from the meters. In `scenarios/match.yaml`, a match of two hours on CDNs without a gate,
that refused 67% of the joiners and stalled 54% of viewer time, with 37% of the cap spent. No steering stalls 0.29%. The same accounts made a round's work grow with the edges: 63 elections of the ledger after
a site's loss at 4 million viewers. [budget.md](../docs/budget.md) describes what replaced it.

## Options

| Question | Option | Result |
|---|---|---|
| Who holds an account? | Each edge process, with its sessions' floors | The lockout. Fixes added adoption, releases and prepaid seats, and did not converge. |
| | Each shard, from which any edge buys | Chosen. A dead edge or a moved session changes no counter. |
| What does credit pay for? | All of a grant, floors included, all dated | A floor then ends with its credit, and an outage stops viewers or spends unreserved money. |
| | Only the part above the floor | Chosen. Floors and manifests are reserved for the audience as a whole, and a joiner takes a seat. |
| Is credit an amount or a rate? | An amount | It can be spent at any time, so a meter refunds nothing until its holder answers. |
| | A rate for each second | Chosen. It expires by itself, and keeps the grant that modules and gates already enforce. |
| What does a manifest reserve? | Its peak, until its URLs expire | The lockout. It remains as `reserve_worst_case`. |
| | The measured spend, with a pause held | Chosen. The bill can pass the cap if many departed viewers return. |

## Results

All figures are from `steer sim`, seed 1 unless named. "Old" is cfb278e3, which has the budget of c799ea53. "New" is dfc4eb25.

### Whole events

| `match.yaml`, seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Refused joins | 0.03% | 0.03% | 0.00% | 0.04% | 0.03% |
| Stalls, ppm: steer | 890 | 1,030 | 1,300 | 1,390 | 840 |
| No steering | 2,940 | 2,890 | 3,910 | 3,060 | 2,810 |
| QoE: steer | 2.135 | 2.129 | 2.123 | 2.115 | 2.101 |
| No steering | 2.183 | 2.197 | 2.169 | 2.217 | 2.193 |
| Highest bill / cap | 83% | 79% | 77% | 76% | 77% |

With one gated provider, seed 1 stalls 610 ppm at a QoE of 2.13, and with gates everywhere 360 ppm at 2.28.

Thirty events that nothing was tuned on (`steer generate --whole-event --seed 201 --count 30 --viewers 1500`, at 2b3b443c) stall 1,199 ppm against 2,010, at a QoE of 2.23 against 2.28. No bill exceeds 97% of the cap.
Only 13 meet all three goals:

| Goal that is missed | Events |
|---|---|
| A QoE at most 0.12 below no steering | 202 (0.18), 203 (0.60), 204 (0.38), 207 (0.21), 210 (0.18), 213 (0.22), 216 (0.19), 217 (0.29), 222 and 225 (just over 0.12), 223 (0.18), 228 (0.27), 229 (0.17) |
| Under 0.5% of the joins refused | 203 (21%), 209 (10%), 229 (4%), 230 (1.1%). Each has an unannounced surge, but whether the refused joiners would have fitted was not checked. |
| Fewer stalls | 203, 220 (161 against 145 ppm), 224 (512 against 385) |

Event 203 was then fixed (see below), and meets all three. In the earlier events that were examined, the QoE gap came from manifests that leave money unspent.

### Share of a binding hourly cap that is spent

| Scenario in `scenarios/budget` | Old | New |
|---|---|---|
| `modules-meter-2s`, `modules-meter-60s` | 99.3%, 98.6% | 96.9%, 96.4% |
| `gates-meter-2s`, `gates-meter-60s` | 99.1%, 98.3% | 96.8%, 96.3% |
| `short-sessions-modules` | 97.6% | 95.5% |
| `short-sessions-gates` | 94.1%, with 60% of the joiners refused | 95.4%, with none |

The 3 to 4% that is left is the outage reserve (up to 2.5%), and the tokens and last grants. A meter that is 60 s late costs another 0.5%, and short sessions 1.4%.

### Faults

The fall is that of the worst 10 s against the same seconds of the run without the fault. The goal was 8%.

| Scenario in `scenarios/budget` | Old fall | New fall | Old QoE | New QoE |
|---|---|---|---|---|
| `edge-loss` | 1.7% | 1.3% | 1.88 | 1.85 |
| `shard-without-quorum` | 10.8% | 5.4% | 1.88 | 1.87 |
| `control-plane-down` | 6.5% | 9.8% | 1.86 | 1.81 |
| `ledger-loss` | 21.3% | 23.9% | 1.86 | 1.81 |
| `ledger-loss-at-window-end` | 77.4% | 20.7% | 1.36 | 1.81 |

No ceiling may rise without the ledger. In both ledger scenarios the run without the fault rises by 11 to 13% above the minute before it, which no design can follow. Against the lower of that run
and the level at the fault's start, the falls are 10% and 13%. That rest is a ratchet: every cut for congestion or a large segment lasts until the ledger returns.

`fifty-shards-cut-off` keeps the cap and raises nothing, but is the largest loss. Its audience doubles during the cut, and 45% of the joiners wait (13.5% stalls). The old edges reached the ledger directly, and refused none.

After a site's loss at 4 million viewers (`scenarios/scale`, measured at about 9c8b73e3), the ledger has no election. A leader that reaches only its followers hands over: 0.013% stalls and no refusal, as with
one that is fully cut off (0.014%), against 25% refused before.

### The shipped scenarios, at 5,000 viewers

| Scenario | Stalls, ppm: old | New | QoE: old | New | Worst 10 s, kbit/s: old | New |
|---|---|---|---|---|---|---|
| `steady` | 1 | 0 | 2.397 | 2.375 | 4331 | 4259 |
| `kickoff` | 140 | 26 | 2.254 | 2.228 | 2966 | 2961 |
| `provider-outage` | 5032 | 6886 | 1.992 | 1.930 | 2599 | 1951 |
| `peering` | 53 | 100 | 2.347 | 2.321 | 4064 | 3924 |
| `silent-brownout` | 95 | 109 | 2.295 | 2.278 | 3732 | 3664 |
| `stale-controller` | 3 | 3 | 2.349 | 2.341 | 4132 | 4044 |
| `budget-partition` | 114 | 124 | 1.885 | 1.812 | 2357 | 1821 |
| `edge-churn` | 100 | 89 | 2.178 | 2.186 | 2138 | 2068 |
| `field/budget-partition` | 144 | 156 | 1.541 | 1.295 | 973 | 365 |
| `field/herd` | 150 | 152 | 2.214 | 2.199 | 2435 | 2388 |
| `field/kickoff` | 123 | 110 | 2.130 | 2.099 | 2541 | 2355 |
| `field/peering` | 523 | 544 | 2.191 | 2.170 | 2577 | 2509 |
| `field/provider-outage` | 965 | 787 | 1.960 | 1.930 | 1567 | 1472 |
| `field/real-traces` | 769 | 768 | 2.159 | 2.139 | 2459 | 2379 |
| `field/silent-brownout` | 184 | 154 | 2.139 | 2.121 | 2244 | 2214 |
| `field/stale-controller` | 461 | 425 | 2.146 | 2.140 | 2348 | 2324 |
| `field/steady` | 168 | 134 | 2.236 | 2.222 | 2515 | 2478 |

The windows are 5 or 10 minutes long, so the final reserve costs 1 to 3% of the bitrate. Both `budget-partition` scenarios lose more: a 5 min window cannot pay for a 5 min outage of the ledger, and in the field world
all ceilings fall to the lowest rung.

The ideal world's outages lost by an accident. The old pacer overshot at a cold start, which left a few viewers on the premium PoPs at low rungs. A PoP there divides its spare bandwidth by its viewers' mean bitrate,
so it advertised 1,069 arrivals in place of 291. Keeping a viewer there on purpose would exploit that formula, so it is [a limit](qoe-gap.md#an-idle-pop-that-advertises-only-a-count).

### Size

The budget has 6,500 lines in `ledger`, `spendlimit` and `escrow`, against 8,700. The goal was half. The protocol itself is small; the estimates of silent and unseen sessions, restores and changes of prices are not.

## What failed

- **A first implementation** gave 0.130% stalls on the match, but falls of 23%, 53% and 28% in the fault scenarios, and a lockout in one generated event. It was never merged.
- **Tiers that take a share of the free money.** Sold credit cannot be taken back, so each round took a share of the rest until nothing was left for seats. Seats now come first, and each tier leaves a fixed reserve.
- **All spare seats before the reduced steps.** Two minutes without edges across a 10 min window's end then cut the bitrate to 0.12. Half of them now come after. That raised the refusals of `fifty-shards-cut-off` from 14% to 45%.
- **A short outage before the reduced steps.** A restore kept 0.9 of the bitrate and not 0.8, but the case above failed again. The order is now: reduced steps, a short outage, a long one.
- **Slices that end in the middle of a second.** An edge uses only whole seconds, so it dropped what it bought at a tier's moving end, while the shard counted it as sold. That left a hole before a window's end, in which
  all ceilings fell to the lowest rung. It looked like a wrong order of the tiers, and like the cost of `Coarsen`.
- **Selling on every request.** An edge that gets no replies bought its whole pool each second. A shard now resends its last reply until that is acknowledged.
- **Pacing from the edges' counts during a restart.** Sessions count twice or not at all for some seconds, which moved the target by 30 to 50%. It now holds while the count changes by more than the joins.
- **Treating a throttled shard as exhausted.** Edges then hopped between shards, and no slice followed their demand.
- **Counting large segments as overhead.** Credit has paid for them, so they were reserved twice.
- **Holding every silent floor until its meter has measured it.** With meters 15 min late and sessions of 6 min, that was three audiences, and 21% of the joiners waited. They now count up to the audience's recent peak: 0.2%.
- **Manifests at 0.95 of a viewer's share, not 0.8.** In five events QoE changed by -0.03 to +0.08, and stalls rose by 6 to 109%. Stalls matter more, so such audiences leave a fifth of the cap unspent.
