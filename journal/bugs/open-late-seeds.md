# Late seeds of the fault simulation (open)

**Found by** `steer fuzz`. Each seed with a known issue is an expected failure in `internal/lab/sim/fuzz`. Shares of the cap are from the ledger's accounts in the round before the violation.

| Seed | Known issue | Cause |
|---|---|---|
| 42665, 206787 | `burst-of-joins` | About 100 joiners retry at one instant every 2 s. In between, the edge keeps one token of a PoP in demand, and the first region's joiners take all tokens each time. Keeping the whole shortage in demand would hold headroom that failovers need, and was [tried later](burst-of-joins.md), [twice](simultaneous-retries.md). |
| 39802 | None | The renewals cost 282 million under an allowance of 363 million. `checkRenewals` reads `replaced` before `getSchedule` appends that allowance, so it sees only the next one, of 248 million. The oracle was wrong. A model that had not written the correction reviewed it, and the seed is in `failedPlans`. |
| 39013 | `adoptions_under_reverted_ladder` | The issuer skips the raised ladder. [The ledger now allows for that](adoptions-under-reverted-ladder.md); the oracle does not. |
| 25963, 36165 | None | [Fixed](spend-differs-after-faults.md). |
| 37317, 5920, 12366, 206464 | `restore_without_edge_disks` | No edge has a stored bound, so the account for unknown paused players has 84 to 96% of the cap, all of it for manifests. In 5920 about 170 joiners wait for that money, which a second check reports in some versions, so its expected failure accepts both messages. |
| 37164 | `killed_edge_reservation` | All nodes restart during a restore. The edges' stored bound gives their passive players' manifests 95% of the cap, which no adoption can return. |
| 17362, 200540 | `killed_edge_reservation` | The killed processes' manifest floors have 96% of the cap. The oracle allows for that, and expects half of the rest to be granted. |
| 42306, 201436, 205026 | `raise-across-edges` | As in [17578](open-edge-seeds.md), a module with a socket takes one edge's cut, and within 200 ms another edge's reply to a report that preceded it. |
| 208424 | `trial-settings-without-ledger` | The edges take a trial's version 2 from a pop-agent, and then refuse tokens from the others, whose version 1 is younger. Those PoPs fail over to the standby. The ledger supersedes version 2 at 44.7 s, they fail back, and that takeover outlasts the deadline of 61 s. No fix was tried: the refusal keeps an edge with foreign settings from admitting viewers against an override, and the takeover protects the headroom. |
| 300020 | `cut-across-edges` | One edge limits an arrival to 1,100 kbit/s, while a peer has just renewed 7,800. Where that limit came from was not traced. Lifting it to a peer's later grant, as `RecordPeerState` does for polls, did not fix the seed, and let `TestSocketOfAModuleThatWaitedToResumeKeepsItsArrivalCeiling` exceed its tokens. |
| 32605 | None | It no longer fails, so it was not traced. |

Seeds 35534 and 38966 stopped failing without a fix that was aimed at them, so their cause may remain.
