# What the meter's fixes cost

`steer sim SCENARIO --viewers 2000`, one run each. "Before" and "after" are the two sides of the commit "Charge each byte at its own time, PoP and price".
Other fixes lie between a8c4d8d and "before". The later handling of batched counters was not measured. No run broke a promise.

| Scenario | Share of the cap: a8c4d8d, before, after | kbit/s | Refused joins |
|---|---|---|---|
| `field/steady` | 94.9%, 94.9%, 94.9% | 3,830, 3,819, 3,832 | 0%, 0%, 0% |
| `field/provider-outage` | 94.7%, 94.8%, 94.7% | 3,066, 3,043, 3,053 | 1.38%, 1.15%, 1.38% |
| `field/budget-partition` | 86.4%, 74.2%, 73.5% | 2,704, 2,244, 2,233 | 3.23%, 0.46%, 0.69% |
| `budget-partition` | 97.1%, 96.9%, 96.9% | 3,403, 3,198, 3,181 | 0.23%, 0.23%, 0.23% |

## All budget fixes together

The same command, one run each, for a8c4d8d and for the commit "Record the attempts at a reservation for long ledger outages". No run broke a promise. The other shipped scenarios were not run.

| Scenario | Unspent share of the cap | kbit/s | Refused joins |
|---|---|---|---|
| `field/steady` | 5.1%, 5.3% | 3,830, 3,834 | 0%, 0% |
| `field/herd` | 5.0%, 5.4% | 3,739, 3,737 | 0%, 0% |
| `field/kickoff` | 13.9%, 14.0% | 3,462, 3,460 | 0%, 0% |
| `field/peering` | 5.2%, 5.6% | 3,749, 3,763 | 0%, 0% |
| `field/provider-outage` | 5.3%, 5.7% | 3,066, 3,044 | 1.38%, 1.84% |
| `field/budget-partition` | 13.6%, 26.4% | 2,704, 2,230 | 3.23%, 0.46% |
| `herd` | 1.2%, 1.2% | 4,211, 4,202 | 0%, 0% |
| `kickoff` | 9.0%, 8.8% | 3,827, 3,828 | 6.31%, 7.06% |
| `peering` | 1.2%, 1.2% | 4,182, 4,177 | 0%, 0% |
| `budget-partition` | 2.9%, 3.2% | 3,403, 3,195 | 0.23%, 0% |

Both scenarios that lose bitrate have an [outage of the ledger](bug-raises-without-ledger.md). On real processes, with 90 modules under random faults and 90 s windows, the highest bills of
five seeds were 89.0% to 94.3% of the cap.

## What the fuzzer finds

It finds four reverted fixes: stuck counters, the false lag, a new leader without the charges, and the price in `steer spend`. It did not find three others in
20 to 40 seeds with the matching fault: a late reading's price in the bound, the charges of an edge that missed a rise, and passive failover. Each round's
bound includes full token buckets, which probably hide those errors in windows of 20 to 60 s. The ledger's own tests show all three.
