# Contracts

## Problem

steer knew one price per GB. The public terms of two vendors have more. CloudFront's price list has seven graduated monthly tiers, from $0.085 to $0.020 per GB, counted by region, a fee per request,
and discounts for a monthly commitment. Fastly lists $0.01 per 10,000 requests, and its billing API has a plan minimum and an overage.

## What a byte costs the cap

Only the last option was built. The others were rejected by reading the budget's code.

| Option | Result |
|---|---|
| The marginal price: 0 within a commitment | The cap would limit nothing until the commitment ends, and then bind at once. Credit is a bitrate times a price, so 0 also breaks its arithmetic. |
| The tier at the window's start, as a settings version that the ledger commits | A fall is safe. The rise at a month's start is not: floors have no end, so a ledger that is down across that instant leaves them reserved at the old price. Automatic versions also conflict with an operator's `--if-version` and rollback. |
| **`price_per_gb`, all month** | It bounds what a byte adds to the invoice in any partition, and changes nothing in the credit protocol. The cost: in a deep tier the cap counts more than is billed, so the operator has to raise it. |

## Fees

At $0.01 per 10,000 requests and $0.002 per GB, four requests in 2 s cost as much as 8,000 kbit/s. They are the same on every rung, so the fee belongs to the floor, which seats already bound in any partition.
Credit, grants and slices do not change. Folding the fee into the price per GB at the lowest rung would change even less, but would count a viewer at 2,750 kbit/s about 6 times too high.

One window of 5 min, 300 viewers, seed 1, fees of 59% of a binding cap. No run broke a promise.

| Players | Bill / cap |
|---|---|
| Modules | 96% |
| Field world, with gates | 93% |
| Shared playlists on commercial CDNs | 81% |
| Only manifests | 72% |
| Modules, the ledger cut off while the audience triples | 94% |

If the meters count no requests, the same modules get:

| Bound | Counted / billed | Bitrate | Joins refused |
|---|---|---|---|
| None needed: true counts | 1.00 | 2,489 | 2.5% |
| All bytes as the lowest rung | 1.48 | 563 | 70% |
| The reporting sessions' requests, and all other charges as the lowest rung | 1.85 | 731 | 60% |
| **The same without the meter's offset, which had fed the bound back into itself** | 1.20 | 1,482 | 10% |

On commercial CDNs with 40% passive players, the last still counts 1.5 times the bill, and refuses 6% of the joins.

A log's sample is weighted by size, so it has few playlists. Counting lines from it was 11.5% off in a test of overlapping deliveries. The deliveries' lines per byte, times the distinct bytes, is as precise as those.

## Preferences

The month's volume is a sum over the spend history, which is replicated, backed up and rebuilt already. So contracts add no state. Each round, the ledger turns the volumes into one preference from 0 to 1 for each provider,
and the planner adds up to 0.5 of QoE as a cost to the other paths. Failures, capacity and the spend price are costs on the same scale, so yielding needs no rule.

The cumulative share is the loop's integrator, and the present rates, projected ahead, damp it. One simulated audience of 300, a provider at twice the others' price, seed 1:

| Minimum share of 60% | Share after 10 min | Moves per viewer-hour |
|---|---|---|
| Projected 5 min ahead, aimed 0 to 3 points above | 59%, swinging from 47 to 64% every 75 s | 31 |
| **90 s ahead, 1 to 4 points above** | 61%, steady after 4 min | 13 |

| The preference for a commitment ends | Used of 20 GB | Used of 100 GB, in the month below, without fees |
|---|---|---|
| 5 s before it is used up | 107.4% | 102.9% |
| **20 s before** | 101.6% | 100.3% |

About a tenth of the bytes stay elsewhere meanwhile.

With logs that arrive each minute, at other times for each provider, a commitment beside another provider's 30% share moved a third of 140 real clients away and back every 70 s. In a young month, one batch shifts the share by more than the band.
The ledger now extends each volume from its last change. With such readings in simulation, three seeds, the share's lowest 10 s after the second minute rose from 19, 19 and 21% to 25, 28 and 28%, and the moves per viewer-hour
fell from 25 to 27 to 20 to 25. The simulation's swings were smaller than the real ones, so this may not be their whole cause.

A maximum rate is a fixed part for each PoP, which its pop-agent applies to the capacity. A division by the ledger would follow the load, but would not hold in a partition.
A preferred provider peaked at 83% of its limit over 10 s.

## The month

`TestMonthOfEventsMeetsTheContractsAndMatchesTheInvoice` runs each event as a simulation on the disks of the one before, so idle days cost nothing. It has four events of 6 min and 200 to 400 viewers, windows of 2 min, and a restore of the ledgers.
The commitment was filled to 100.7%, the 30% share was 33%, the three invoices matched the PoPs' own bytes and requests to the cent, and no window passed 80% of its cap.

## A whole event

`scenarios/match.yaml` with shared playlists, 800 viewers, seed 1. Alpha fails for 3 min.

| Contracts | Stalled ppm | kbit/s | Moves per viewer-hour | Highest bill / cap |
|---|---|---|---|---|
| None | 232 | 3,580 | 10.9 | 82% |
| An unused commitment with alpha, and a 30% share for bravo | 236 | 3,500 | 15.5 | 76% |
| Fees of $0.005 per 10,000 everywhere, and 1.5 times the cap | 87 | 2,293 | 3.8 | 90% |

The fault simulation draws no contracts. In a trial with fees added to 150 seeds, three failed the budget check, because the audience at time 0, which no edge admits, had floors and fees above the cap.
Two failed the comparison of `steer spend` with the bill after a change of prices, which the oracle also applies to the fees.
