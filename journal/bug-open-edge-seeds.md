# A raise across edges, and late first decisions (open)

**Found by** `steer fuzz`. The causes are inferred from traces, and no fix has been tried.

| Known issue | Seeds | Suspected cause |
|---|---|---|
| `raise-across-edges` | 17578 | One edge's reply overtakes another's cut. A module does not apply `ForbidsRaise`, as a gate does. The simulated balancer also splits a socket across edges, which a real one cannot. |

Seeds 8909, 9918, 22766 and 5470 failed at d626feb2 and now pass, with no fix aimed at them.

**Tests.** `internal/lab/sim/fuzz/open_edge_seeds_test.go`.
