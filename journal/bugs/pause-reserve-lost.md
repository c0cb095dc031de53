# The reserve for a pause was lost in three cases

**Found by** a model-run test of [that reserve](../paused-manifests.md) on real processes. 90 of 100 players paused while others waited to join.

| Case | Bill / cap | Cause | Fix |
|---|---|---|---|
| The edges are down for 15 s, or the others pause for 20 s | 1.38, 1.73 | Only the largest fall counted, but the end of the second was subtracted. That fall also raised the turnover. | A fall that is not added cancels the next return, is no turnover until joiners replace it, and is reserved for 30 s. |
| The pause begins while the ledgers are down | 1.69 | A new leader took its first reports as the level. | The summary has the level. |
| Only one provider shares its playlists | 1.27 | The members were left out, since a cut makes room for them. At the lowest rung, none does. | Members and other players have a tracker each. Arrivals say which they are. |

Those fixes passed in virtual time, and the cases still billed 1.20 to 1.60 on real processes. The first of them had also made a plain pause leak, at 1.25 to 1.40. A trace of the real ledger showed why:

- Real joiners report before their arrival is counted, and briefly at two edges. A lower limit on the sum of the losses made that a turnover, which shrank the reserve. The limit is gone, and a return must exceed the recent arrivals.
- A new leader applied the departure rate of the fall to the whole outage. A round now uses the rate from before it.

| On real processes, one run each | Bill / cap |
|---|---|
| A plain pause, without and with shared playlists | 0.93, 0.92 |
| The edges are down; the ledgers are down; one provider shares | 0.93 each |
| The others pause for 20 s | **1.36, still open** |

In the last, joiners that stop at once count as turnover, and their return as that of the first pause. It is part of `joiners_take_paused_manifests`. No test in virtual time shows it, or the joiners that count twice.

**Cost.** After a second batch of departures under a tight cap, joiners wait for up to 30 s.

**Tests.** `TestPauseOutlastsAGapInTheReports`, `TestPauseOfASoldOutAudienceOutlastsFaults`, `TestSoldOutGroupsBesideOtherManifestsStayWithinTheCapAfterAPause`.
