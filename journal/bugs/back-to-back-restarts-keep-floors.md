# Back-to-back restarts of all edges keep copies of floors (open)

**Found by** an independent model-run test of the fix in [the journal of repeated restarts](committed-after-repeated-restarts.md).

**Symptom.** An hourly cap paid 60 floors, and 45 modules played. Three edges got SIGTERM 1 s apart, three times, with 2 s between the rounds. After 330 s, 2 of 8 joiners played,
while `committed_dollars` showed 85 to 93% of the cap. After one round, all 8 played. The bill stayed within the cap.

**Causes,** from a trace of the accounts and sessions in the simulator:

- A starting edge adopts a session, and redirects it without a grant. No echo names that process, so it keeps the floor if it stops before its own sweep returns it.
- A session that returns to an edge before its echo replaces its pending transfer there, so nothing releases the first issuer's floor.
- `completeAdoptions` knows only sums. Each floor that remains at a stopped process also holds back one floor of each of its pending adoptions.

`computeOverlap` subtracts the pending adoptions from the committed spend, but they stay reserved.

**Partial fix.** A starting edge redirects only joiners. A playing session stays for its echo, unless a peer has been healthier for 1.5 s. No rule for a release has changed.

| Four rounds in the simulator | Highest commitment before | After | Growth of the floors before | After |
|---|---|---|---|---|
| SIGTERM 1 s apart, every 7 s | 157% | 108% | 171% | 68% |
| SIGTERM 1 s apart, every 10 s | 199% | 100% | 151% | 11% |
| SIGTERM 2 s apart, every 7 s | 113% | 113% | 38% | 38% |
| Kills 2 s apart, every 40 s | 122% | 100% | 74% | 21% |
| Kills 4 s apart, every 40 s | 181% | 103% | 203% | 35% |

With `--behind-balancer`, a starting edge still closes its connections, so its sessions still leave before their echo.

**Wrong measure.** The tests measured the floors with `LowestCap`, which is limited to the committed spend, and so hid those copies. They now use `Allowance.FloorShare`.

**Not tried.** Naming the sessions in the final request and in the adoptions, so that the ledger can release each floor exactly.

**Tests.** `TestRestartsOfAllEdgesEveryTenSecondsCommitAtMostTheCap` and `TestRepeatedKillsOfAllEdgesCommitAtMostTheCap` show the partial fix. The rest is
`TestBackToBackRestartsOfAllEdgesLeaveOneFloorForEachSession`, as `back_to_back_restarts_keep_floors`.
