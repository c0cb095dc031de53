# What the fixes cost on the hot paths

`go test -bench`, three alternating runs of each commit on an idle machine with 32 cores. Each cell has the median and the range.

| Benchmark | a8c4d8d | 8f67f35 |
|---|---|---|
| `Round`: one second of the ledger's leader, for 60 million viewers | 20 ms (19 to 21) | 76 ms (74 to 84) |
| `CommitRound` | 4.8 ms (4.6 to 5.1) | 6.7 ms (6.4 to 7.1) |
| `ObserveAndAuthorize` | 300 ns (296 to 302) | 328 ns (325 to 341) |
| `HandleReports`, for each report | 913 ns (876 to 950) | 850 ns (848 to 908) |
| `Decide` | 356 ns (354 to 434) | 392 ns (345 to 399) |
| `Ingest` | 279 µs (243 to 290) | 310 µs (255 to 324) |
| `Plan/steady` | 48 ms (45 to 52) | 47 ms (46 to 49) |
| `ReadLog` | 251 ms (230 to 260) | 223 ms (219 to 225) |

In `Round`, a record grew from 64 to 85 kB, and the snapshot from 316 to 442 kB. The costs were not attributed to single fixes.

At aad9ba0, by the same method, `Round` took 110 ms (106 to 126) against 24 ms (22 to 25), and `ObserveAndAuthorize` 353 ns (327 to 359) against 298 ns (289 to 298).
