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

The same command, one run each, for a8c4d8d and for c41b5335. No run broke a promise.

| Scenario | Unspent share of the cap | kbit/s | Refused joins |
|---|---|---|---|
| `field/budget-partition` | 13.6%, 26.0% | 2,704, 2,234 | 3.23%, 0.46% |
| `field/herd` | 5.0%, 5.5% | 3,739, 3,734 | 0%, 0% |
| `field/kickoff` | 13.9%, 14.0% | 3,462, 3,459 | 0%, 0% |
| `field/peering` | 5.2%, 5.7% | 3,749, 3,739 | 0%, 0% |
| `field/provider-outage` | 5.3%, 6.1% | 3,066, 3,041 | 1.38%, 1.15% |
| `field/real-traces` | 5.4%, 5.8% | 3,686, 3,678 | 0%, 0% |
| `field/silent-brownout` | 4.9%, 5.5% | 3,476, 3,485 | 0%, 0% |
| `field/stale-controller` | 11.6%, 11.6% | 3,567, 3,589 | 0%, 0% |
| `field/steady` | 5.1%, 5.4% | 3,830, 3,824 | 0%, 0% |
| `budget-partition` | 2.9%, 3.4% | 3,403, 3,195 | 0.23%, 0.69% |
| `herd` | 1.2%, 1.2% | 4,211, 4,218 | 0%, 0% |
| `kickoff` | 9.0%, 8.9% | 3,827, 3,829 | 6.31%, 6.45% |
| `peering` | 1.2%, 1.2% | 4,182, 4,167 | 0%, 0% |
| `provider-outage` | 1.3%, 1.8% | 3,477, 3,439 | 1.84%, 1.84% |
| `real-traces` | 1.2%, 1.2% | 4,118, 4,103 | 0%, 0% |
| `silent-brownout` | 1.2%, 1.2% | 3,935, 3,933 | 0%, 0% |
| `stale-controller` | 2.4%, 2.5% | 4,138, 4,145 | 0%, 0% |
| `steady` | 1.2%, 1.2% | 4,333, 4,324 | 0%, 0% |

Both scenarios that lose over 2% of the bitrate have an [outage of the ledger](bugs/raises-without-ledger.md). On real processes, with 90 modules under random faults and 90 s windows, the highest bills of
five seeds were 89.0% to 94.3% of the cap.

At 100,000 viewers and seeds 1 to 3, the eight incidents of `field/` gave `mpc` 129 ppm of stalls, 3,667 kbit/s and a QoE of 2.164 at 47cde83. [Control](../docs/control.md#results) has the present figures.

## What the fuzzer finds

It finds four reverted fixes: stuck counters, the false lag, a new leader without the charges, and the price in `steer spend`. It did not find three others in
20 to 40 seeds with the matching fault: a late reading's price in the bound, the charges of an edge that missed a rise, and passive failover. Each round's
bound includes full token buckets, which probably hide those errors in windows of 20 to 60 s. The ledger's own tests show all three.

## The report path

All fixes together, for a8c4d8d and e299de42, in three alternating runs each on one core of an idle AMD EPYC machine.

| Benchmark | a8c4d8d | e299de42 |
|---|---|---|
| `BenchmarkHandleReports`, ns per report | 807 to 840 | 911 to 964 |
| `BenchmarkObserveAndAuthorize`, ns | 274 to 293 | 310 to 330 |
