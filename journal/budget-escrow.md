# Budget escrow

## Problem

The bill of a window must stay within the cap through any partition, and still reach 98% of it. In a 5 min window that
leaves 6 s of spend for every reserve together. The edge decides 2 million times a second, with no round trip.

"Model" below is the test world of `internal/ledger`: real wallets and ledgers, and 400 players that use every byte of their
ceilings, at a cap of 3,500 kbit/s each. "Simulator" is `steer sim`.

## Who holds the money

| Option | Result |
|---|---|
| Ledger to shard (an amount per window), shard to edge (a rate) | Rejected on paper. A shard cannot reuse a silent edge's allowance, so the middle level adds no availability. It doubles the lag of settlement, which is paid for at each window's end; it splits an edge's room into one part per shard; and adoption needs a protocol that moves charges. |
| Ledger to edge, one account per edge | Chosen. Shards get only a price, which doubles as their confirmation. The cost is that the ledger hears from every edge: 600 edges need 2.5% of a core. |

## Amount or rate

An amount can be spent at any time, so a meter reading refunds nothing until the holder gives it back. A rate over absolute
time expires by itself: once the meters pass an instant, all that was granted for it and not spent is free, with no message
from the holder. That makes generous grants harmless and a dead edge cheap. With one of two edges dead from 100 s of a 5 min
window, the model's bitrate goes from 3,425 to no less than 3,259 kbit/s.

The price is a bucket for costs that are not rates. A fixed depth is either too small for an evacuation or wasted at the
window's end, so the depth is 1% of the time left, and both sides compute it.

## What each reserve costs

Spend ratio of a 5 min window, with one thing changed at a time.

| Change | Model | Simulator, `steady` with `cap_ratio` 0.7, 20,000 viewers |
|---|---|---|
| None | 0.9814 | 0.9809 |
| Assume empty buffers, not the reported ones | 0.9622 | |
| Do not credit the bytes of the request in flight | 0.9814 | 0.9799 |
| Never shorten the hold | 0.9810 | 0.9798 |
| No retry reserve (unsafe) | 0.9881 | |
| No pacing margin of 0.4 s | 0.9827 | 0.9822 |

The backlog is the largest item, 2.6 s: buffers are 1.4 s short of full on average, and a report is 1 s old. The short hold
was expected to gain more; it gains little because the edges keep ceilings within 6% of use. The pacing margin is kept
for less steady audiences: an earlier version without it sagged by 30% at a window's end, though the double-counted reserve
below may have caused that.

## The retry reserve is an assumption, not the strict worst case

The strict case is an audience whose every request fails after its last byte while all edges are dead: 5.3 s of spend
with a 4.5 s retry interval, and 48 s with 500 ms. That alone misses 98% in 5 min. The reserve covers one report interval;
after that the edge has floored the session or [the player has](budget-gaps.md), and the seat covers retries for ever. The first version reserved the
*mean* number of failures per interval (0.9 s). An audience that fails in step wastes a whole segment, so it is rounded up (2 s).

## Stand-ins for a silent meter

Capacity locks a quarter of the cap in a provider outage. Stalling the checkpoint stops all refunds. The edges' per-PoP
charges lock 9.4 s of spend in `provider-outage`, until the provider returns. The log holds them every 10 s, not every
second; a new leader covers the gap with the edges' liabilities, and only where a meter is missing.

After a partition across a boundary, one increment spans both windows, and the new window could only be bounded by the
allowances. Pop-agents now repeat the two readings around the boundary. With the ledger away from 130 s to 430 s, the
model's second window reaches 0.981.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Hazard 8 | With a 500 ms retry interval, rungs up to 1,825 kbit/s cost no more than a seat, so a floored session rose again for free and failed at the higher rung. The bill was 1.20 x the cap. | Nothing rises during debt. |
| Hazard 12 | Adopted sessions counted in the throttle before the ledger had answered, and everyone lost 21% for 4 s. | They count as refused demand until they take a directive. |
| Hazard 12 | A silent edge's bucket counted as 8 s in the bound and as 0 in pacing: a 40% sag at the window's end. | Both use the depth formula. |
| Property test | The seats of sessions lost in a pause were released at the first confirmation, before the sessions had returned. They also counted against the floor but not the rate, so raises took their money. | They stay charged to both for one directive lifetime. |
| Property test | After a restart, the new incarnation's small backlog replaced its predecessor's. | The full backlog counts while anything is inherited. |
| `steer fuzz`, seed 5401 | Sessions that bounced between edges held a seat at each, and the ledger granted both as "already reserved". | No allowance grows in an over-committed window. |
| Simulator | The ledger granted 1.02 x the requested rate while the edge held more (silent sessions, lowerings not yet echoed). The edge stopped extending, and directives expired at the window's end: -42%. | Grant the larger of both. |
| Simulator | The cost of a raise was bounded by the cost of the shortfall alone, which counts the retry reserve twice. With 6 s segments the last directive never fitted: -42%. | Use the exact difference and convexity: -0.5%. |

## A test that could not fail

The first property test compared only the bill with the cap. It passed 400 seeds, and also passed with the backlog, the
limit on raises, or the inheritance removed: a bill reaches the cap only when all worst cases coincide. It now compares the
ledger's bounds with the players' true ceilings and buffers at every step, and failed 5 of 2,000 seeds at once. Scripted
worst cases cover what random ones still missed. Each of 24 single-line removals of a guard fails a test.

## Not solved

A deficit of 0.3 s at a window's end costs about 1 s of spend. Issued directives are irrevocable, so the deficit becomes a deep,
narrow notch in the allowance, and the edge can extend nothing across it. Tracking old and new directives as two
generations would spread it; avoiding deficits in pacing was simpler.
