# Four costs of the reservations that remain

Found by model-run tests and reviews of the budget. Each is a known issue with a test in `internal/ledger/known_issues_test.go` or the system tests. Figures are from the ledger's model.

| Issue | Figure | Why it stays |
|---|---|---|
| `lowered_cap_delay` | 127% of the new cap is committed after 4 s | A player holds its reduced step until it has taken a new grant and echoed it. That is two report intervals, 4 s, before the change and the result have passed between ledger and edge. Only grants without that step are faster. |
| `killed_edge_reservation` | 362 of 500 floors are usable after all edges were down for a minute | The ledger gets the same messages from a killed edge and from one that is cut off and admits players. Releasing in the first case releases in the second. |
| `late_ledger_outage_bitrate` | The bitrate falls to 68% if the ledger is lost 25 s before the end | Only the ledger sees the refunds, so an edge must assume that its whole allowance was spent. Tried: a final reserve for 30 s more of unused charges. That outage then costs no bitrate, but one of 60 s still lowers it to 57%, and every window without a fault spends less: 93.5% in place of 95.5% of a 5 min cap, and 99.4% in place of 99.6% of an hourly one. `TestPacingSpendsTheCapEvenly` fails with it. The reserve must grow with the outage that it covers. |
| `ungated_retry_reservation` | Each such player reserves five times its floor | Tried: reserving only the manifest's peak. Players whose requests fail at the last byte then bill 243% of the cap, against 80% with the retry rate (`TestRetriesWithoutAGateStayWithinTheCap`). A longer `player.retry_interval` lowers it. |
