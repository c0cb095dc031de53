# What the meter's fixes cost

`steer sim SCENARIO --viewers 2000`, one run each. "Before" and "after" are the two sides of the commit "Charge each byte at its own time, PoP and price".
Other fixes lie between a8c4d8d and "before". The later handling of batched counters was not measured. No run broke a promise.

| Scenario | Share of the cap: a8c4d8d, before, after | kbit/s | Refused joins |
|---|---|---|---|
| `field/steady` | 94.9%, 94.9%, 94.9% | 3,830, 3,819, 3,832 | 0%, 0%, 0% |
| `field/provider-outage` | 94.7%, 94.8%, 94.7% | 3,066, 3,043, 3,053 | 1.38%, 1.15%, 1.38% |
| `field/budget-partition` | 86.4%, 74.2%, 73.5% | 2,704, 2,244, 2,233 | 3.23%, 0.46%, 0.69% |
| `budget-partition` | 97.1%, 96.9%, 96.9% | 3,403, 3,198, 3,181 | 0.23%, 0.23%, 0.23% |

## What the fuzzer finds

It finds four reverted fixes: stuck counters, the false lag, a new leader without the charges, and the price in `steer spend`. It did not find three others in
20 to 40 seeds with the matching fault: a late reading's price in the bound, the charges of an edge that missed a rise, and passive failover. Each round's
bound includes full token buckets, which probably hide those errors in windows of 20 to 60 s. The ledger's own tests show all three.
