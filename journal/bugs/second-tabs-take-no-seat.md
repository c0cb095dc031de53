# A second tab played without a seat

**Found by** a model-run test of the budget.

**Symptom.** Every viewer opened a second tab with the same playback token, and the bill was up to 1.49 times the cap.

**Cause.** An edge recognized the tab and counted its floor, but admitted it like any session that already has a path. Nothing told a gate or the module to stop.

**Fix.** A tab gets its first grant only with a seat. Without one, the edge tells its gate (`AwaitsSeat`) or its module (`X-AWAITS-SEAT`) to treat the next download as an arrival.
A gate still serves a valid token its floor until an edge has said so, so a failover needs no edge.

One player that returns to its previous gate, or reconnects often, can look like two. So a tab is stopped only once the first has been seen after the fork, and it takes over the first one's seat when that leaves.
A gate whose player already polls as a further tab now renews that tab. It took a third floor before.

The ledger's test world, with 100 standard players whose tabs open after a quarter of the window and are stopped 38 s later. Cells are bill / cap in windows of 2, 10 and 60 minutes.

| The cap pays for | The edges | Before | After |
|---|---|---|---|
| 2.7 floors a viewer | follow the spend price | 0.94, 0.96, 0.99 | 0.95, 0.96, 0.99 |
| 2.2 | | 0.98, 1.00, 1.00 | 0.94, 0.98, 1.00 |
| 1.5 | | 1.30, 1.29, 1.27 | 1.01, 0.99, 1.00 |
| 2.7 | take all the credit that they can | 1.15, 1.21, 1.26 | 0.96, 0.99, 1.00 |
| 2.2 | | 1.24, 1.30, 1.33 | 1.01, 0.99, 1.00 |
| 1.5 | | 1.41, 1.46, 1.49 | 1.12, 0.99, 1.00 |

On real processes with real gates, 60 standard and passive viewers opened a tab at a second gate, 100 s into a window of 10 minutes whose cap paid for 1.3 floors each. The bill fell from 1.43 to 0.98 of the cap, in one run each.
A first version stopped the earlier tab of two passive ones in 20 cases of 24, so the edge now notes which gate came last.

An independent model-run test then found two faults for modules. A WebSocket sent no reply to a fork without a grant, so the fork was lost, and the bill stayed at 1.29. And the third superseded state always came from the first tab, which was then stopped, in 70 cases of 70.
A socket now sends each change of tab. The edge follows the player that last started from the token, forks that one, and stops no other module.

**Cost.** A second tab waits like a joiner: in the window of 2 minutes, 8 of 100 at 2.7 floors, and none in the longer ones. If the first tab of a passive player fails over to the gate that refuses its second, it waits there for up to 45 s.

**Open:** `second_tabs_are_stopped_late`. Until two gates have renewed in turn, a second tab and a failover send the same messages. That takes about 38 s for a player that polls, and up to 30 s more for a passive one.
Two tabs that only ever reach different edges are each paid for there, but neither is stopped. Without a gate or the module, nothing can stop a tab.

**Tests.** `TestSecondTabsStayWithinATightCap`, `TestTabAtASecondGateWaitsForASeat`, `TestSecondModuleWaitsForASeat`, `TestPassivePlayerThatReturnsToItsGateIsNotStopped`, `TestGateOfAPollingTabTakesNoFurtherSeat`,
`TestGateAndModuleAreToldToStopATabWithoutASeat`, `TestPlayerWithoutASeatIsRefusedUntilItHasOne`, and one in `web/test/grant.test.js`.
