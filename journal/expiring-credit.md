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

MATCH

### Share of a binding hourly cap that is spent

HOURS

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

After a site's loss at 4 million viewers (`scenarios/scale`, at ce-c2), the ledger has no election. A leader that reaches only its followers hands over: 0.013% stalls and no refusal, as with
one that is fully cut off (0.014%), against 25% refused before.

### The shipped scenarios, at 5,000 viewers

SHIPPED

The windows are 5 or 10 minutes long, so the final reserve costs 2 to 3% of the bitrate.

The ideal world's outages lost by an accident. The old pacer overshot at a cold start, which left a few viewers on the premium PoPs at low rungs. A PoP there divides its spare bandwidth by its viewers' mean bitrate,
so it advertised 1,069 arrivals in place of 291. Keeping a viewer there on purpose would exploit that formula, so it is the known issue `idle-pop-admits-few`.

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
