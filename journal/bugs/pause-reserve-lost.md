# The reserve for a pause was lost in three cases

**Found by** a model-run test of [that reserve](../paused-manifests.md) on real processes. 90 of 100 players paused while others waited to join.

| Case | Bill / cap | Cause | Fix |
|---|---|---|---|
| The edges are down for 15 s, or the others pause for 20 s | 1.38, 1.73 | Only the largest fall counted, but the end of the second was subtracted. That fall also raised the turnover. | A fall that is not added cancels the next return, is no turnover until joiners replace it, and is reserved for 30 s. |
| The pause begins while the ledgers are down | 1.69 | A new leader took its first reports as the level. | The summary has the level. |
| Only one provider shares its playlists | 1.27 | The members were left out, since a cut makes room for them. At the lowest rung, none does. | Members and other players have a tracker each. Arrivals say which they are. |

**Cost.** After a second batch of departures under a tight cap, joiners wait for up to 30 s.

**Tests.** `TestPauseOutlastsAGapInTheReports`, `TestPauseOfASoldOutAudienceOutlastsFaults`, `TestSoldOutGroupsBesideOtherManifestsStayWithinTheCapAfterAPause`.
