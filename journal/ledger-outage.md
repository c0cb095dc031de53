# Outages of the ledger

## The problem

No ceiling rises without the ledger, and no unused credit is refunded. With the first version of [expiring credit](expiring-credit.md), 50 shards that were cut off while their audience doubled refused 45% of the joins,
`field/budget-partition` fell to the lowest rung, and five minutes without the ledger lowered the worst 10 s by 24%. A log of the money after each tier, and of the cause of each cut, showed three separate causes.

## Seats

The cut began 10 s before a window's end. There, sold credit had taken all but 3 s of the money, so the second half of the spare seats got none, although it cost only 1 s. It was then missing for the whole next window.

| Change, cumulative | Refused joins |
|---|---|
| None | 45% |
| That half may use the money that the credit's tiers leave, and the seats also replace 330 s of departures | 5.8% |
| The seats for growth follow each shard's audience, not half its count of edges | 5.2%, and 13% after unrelated changes: the money at that instant decides |
| The final reserve pays for all spare seats, not for 1.6 times those that the edges hold | 0.07%, but a 5 min window without bids spent 94.7%, where its test requires 95% |
| It pays for 0.7 of them, and the tier below comes first | 13% |
| Whole ceilings leave 2 s, not 1 s | 0.04%. With 4 s it was 0.00%, but two tests of short windows failed. |
| The reserve is again 1.6 times the held seats, and no longer rises in a window's last part | 0.15%, but an audience that starts at a window's start then has no reserve, and overspends by 8% |
| It pays for half of the seats for growth, and all others; then for 0.6 of them | 0.95%; then 0.04%. Chosen. |
| A short outage precedes the second half of the seats, and later unrelated changes | 1.2%, at 421 ppm of stalls. The last second's money still decides. |

Two options were not built. Seats that begin with the next window need a second limit in slices, accounts and receipts. Credit that an edge converts to seats has no end, so the ledger would have to reserve both.

**Tried: the shortest ceilings before the spare seats.** With an edge killed every 24 s, stranded credit left 7 s of money, spare seats took all of it, and every viewer fell to the lowest rung. That was 2 of 8 seeds, and is now none of 16.
We took that order back. In a canary with windows of 100 s, where the unsteered arm takes most of the money, joiners then waited 13.3 s on average, against 1.5 s. A wait is a stall, and a dip is not.
So `repeated_kills_strand_credit` is open again, in 4 seeds of 8. The figures of this file and of [manifest-tops.md](manifest-tops.md) were measured with the other order. A smaller tier of seats before the ceilings was not tried.
Keeping 8 to 20 s of money free had no effect on it.

## A gap before the window's end

At 170 s before the end of a tight 5 min window, the reduced steps took all the money for 125 s, and nothing was left for the last 45 s. The next window had plenty, but nobody could rise again.
A low tier for the whole outage now precedes the reduced steps:

| Its share of the ceilings | Worst bitrate, kbit/s | Lowest bitrate across a restore in a 10 min window |
|---|---|---|
| 0 | 365 | 0.98 |
| 0.25, chosen | 1,220 | 0.96 |
| 0.3 | | 0.81 |
| 0.4 | 1,270 | 0.81 |

The restore later fell to 0.81 at 0.25 too, until the short outage preceded the second half of the seats. The low tier shortens the reduced steps in the last minutes of a window under 10 minutes. An hourly window's reserve pays for both.

## The fall of the bitrate

Half of the 24% was the run without the fault. Players step down in a run of large segments, the pacer took that for unspent money, and the bitrate then overshot from 2,040 to 2,790 kbit/s.

| The target is smoothed over | Bitrate at the fault's start | Highest without the fault | Stalls without the fault, ppm |
|---|---|---|---|
| 20 s | 2,320 | 2,790 (15 s) | 85 |
| 80 s | 2,450 | 2,680 (20 s) | 75 |
| 240 s | 2,450 | 2,610 (20 s) | 72 |

It is now 120 s, and the QoE without a fault is unchanged. The other half is cuts that nothing may undo. In kbit/s of the mean ceiling, over the five minutes:

| Cause | Loss |
|---|---|
| A module resumes after a pause, and its grant has expired | About 85 |
| Another player's grant expires in a pause or an outage of its line | 73 |
| A PoP is congested by large segments | 55 |
| A short buffer | 55 |

That is 11% of the bitrate, and the fall is now 13%, and 20% across a window's end, so **the goal of 8% is missed.** The first two end only if a resumed session may return to its earlier ceiling, which the promise counts as a raise. The others prevent stalls.

## A PoP without a meter

Its grants count as its spend. After a cut, the reduced steps that were sold before it still count for 140 s, and the pacer assumed that this excess lasts until the window's end. So each cut caused another, down to the
lowest rung, and then an overshoot. On real processes, a window of 8 minutes spent 57%. With those steps expiring in the forecast, it spends 82%.

The larger seats' reserve took the fall at a window's end after a site's loss from 13.7% to 15.0%. The pacer now plans for a gap in the readings in a window's last half, not its last third.

**A cost that was found later.** In `TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow`, 12, 8, 1, 4, 3, 3 and 2 of about 370 grants lacked a reduced step with these changes, and 0, 3, 0 and 0 without them, on a loaded machine. The limit is 11. [The larger seats caused that](bugs/restarts-strand-seats.md).
