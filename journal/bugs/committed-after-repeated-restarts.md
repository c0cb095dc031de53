# Restarts of all edges added up in the committed spend

**Found by** an independent model-run test of the budget's fixes.

**Symptom.** An hourly cap paid 100 floors, and 70 modules played. Both edges restarted gracefully every 70 s. `committed_dollars` was 106, 200, 280 and 350% of the cap after four restarts.
After one restart under 40 viewers, only 47 to 69 of 75 played. The bill stayed within the cap.

**Cause.** Stopping edges redirected their sessions to each other, and so did starting ones. Each adopted them, but saw no echo, so it released nothing. The next edge saw a
borrowed grant, which released nothing either. Each stopped process also kept its margin for arrivals, at least three floors.

**Wrong guesses.** Neither `computeOverlap` nor grants of an unknown clock were the cause. A trace of the accounts in each round showed it. The ledger's model has no handover, so its test reached only 102%.

**Fix.**

- An edge redirects no session if it knows that its peers are all stopping, or all starting.
- A final request gives up the allowance, and lists the adoptions without an echo. An echo at the session's next edge releases both earlier floors.
- An adoption from a stopping edge waits for that edge's last commitment, which would otherwise undo the release.
- An edge returns the floor of a session that has left before it got a grant, in place of letting it expire.

| Four restarts in the simulator, floors at 81% of the cap | Highest commitment before | After | Floors at the end before | After |
|---|---|---|---|---|
| Both edges at once | 187% | 100% | 154% | 81% |
| 2 s apart | 534% | 100% | 557% | 84% |
| 20 s apart | 100% | 100% | 90% | 81% |

**Failed attempt.** The final request at first completed its pending adoptions at once. A player that still held the first grant then released that floor a second time, and
the oracle found an account below its sessions' floors. Not adopting at a stopping edge was rejected on paper: its reply renames the grant's issuer.

**Cost.** New fields in `AllowanceRequest`, `Adoption` and `Grant`; records without them apply as before. The pending adoptions are the leader's soft state, so after a change of
leader their floors wait for their expiry. A passive player echoes only every 30 s, so faster restarts still leave copies of its floor. With restarts every 20 s and an unmetered PoP
without a gate, those never expire, and joiners still wait: `stopped_meter_keeps_floors`.

**Still open** as `committed_after_staggered_kills`. The first successor redirects its sessions to the peer that has just died, whose successor sends them back. The return
replaces the pending transfer. Keeping that is not exact: after a lost reply, the other edge would release the same floor.
[A later change](back-to-back-restarts-keep-floors.md) ended that redirect. Kills 4 s apart still commit 103% of the cap, for a cause that was not traced.

**Tests.** `TestRepeatedKillsOfAllEdgesCommitAtMostTheCap`, `TestRepeatedRestartsOfAllEdgesLeaveOneFloorForEachSession`. In `TestCommittedSpendStaysWithinTheCapAfterRepeatedRestarts`, the model's edges now send the final request.
