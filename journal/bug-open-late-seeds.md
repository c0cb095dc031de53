# Nine seeds of the fault simulation (open)

**Found by** `steer fuzz`. No fix was tried. Each seed is an expected failure in `internal/lab/sim/fuzz`.

| Seed | Known issue | Cause |
|---|---|---|
| 42665 | `burst-of-joins` | About 100 joiners retry at one instant every 2 s. In between, the edge keeps one token of a PoP in demand, and the first region's joiners take all tokens each time. Keeping the whole shortage in demand would hold headroom that failovers need. |
| 39802 | None | The renewals cost 282 million under an allowance of 363 million. `checkRenewals` reads `replaced` before `getSchedule` appends that allowance, so it sees only the next one, of 248 million. The oracle was wrong. A model that had not written the correction reviewed it, and the seed is in `failedPlans`. |
| 39013 | None | [Fixed](bug-adoptions-under-reverted-ladder.md). |
| 25963, 36165 | None | [Fixed](bug-spend-differs-after-faults.md). |
| 37317 | `restore_without_edge_disks` | Assigned by its faults and symptom, not traced. |
| 37164 | `killed_edge_reservation` | The same. |
| 32605, 42306 | `raise-across-edges` | The same. |

Seeds 35534 and 38966 stopped failing without a fix that was aimed at them, so their cause may remain.
