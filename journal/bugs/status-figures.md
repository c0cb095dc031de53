# The status showed unknown, inflated and outdated figures

**Found by** model-run trials of the dashboard and of `steer status`.

| Symptom | Cause | Fix |
|---|---|---|
| A load of 0 on a busy PoP | A PoP with a declared capacity reports none. | The figure and its metric are absent, and the bar is dotted. |
| A partial count looked complete | Only the regions had a mark. | Every count of viewers has it. |
| The forecast equaled an inflated spend | It was raised to the spend, which includes unconfirmed charges. | It is the leader's forecast. |
| "The current spend is unknown" for 1 s at each boundary | The view took its window from its own clock, and the leader's status was older. | It shows the window of that status. |
| A cut-off ledger said that there is no leader | It took silence for absence. | It says so only if no shard has a confirmed budget, and a majority of the ledgers or a shard's leader reports. |
| Gaps in that ledger's charts | Its own samples always replaced the shared history. | The history fills their gaps. |
| Consecutive calls went back in time | Each used whichever ledger answered first, whose view was up to 1 s old. | The command takes the newest view of a ready ledger. |
| A loss of 69% of the telemetry showed as 48% | The figure is the share of viewers who missed two measurements in a row, 0.69². | The text says that. The figure is unchanged, since its root is the loss only if losses are independent. |

**Cost.** `steer status` fetches one view from each ledger, and waits 0.5 s more if one hangs. `ledger_leaderless` appears only once the shards' confirmations have expired. Neither was measured.

**Tests.** `internal/admin/status/evidence_test.go`, `internal/admin/client_test.go`, `web/test/dashboard-series.test.js`, `TestDashboardEvidence`.
