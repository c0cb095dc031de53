# An upgrade dropped the spend that no meter showed

**Found by** a model-run test of upgrades. An audit of the stored fields, and an independent test, then found the losses from 5a9f0395.

**Symptom.** After an upgrade in the middle of a window, `spent_dollars` fell from 2.00 to 0.14 for a PoP without readings (from a8c4d8d), and from 2.02 to 0.41 for a stuck counter
(from c799ea53). The bill reached 132 to 136% of the cap. From 5a9f0395, the seats of `reserve_worst_case` were lost, and the bill reached 118%.
`steer audit replay` printed the ledger records of 5a9f0395 without four of their fields.

**Cause.** The fields in which those releases kept their estimates had been reserved, and the lower bound of the meters then won against the stored bound. Every stored fixture had working meters.

**Fix.** The first leader converts them (`former_meter.go`). A comparison of each release's messages with today's gave these fields:

| Stored field | Releases | Now |
|---|---|---|
| `PopMeter.estimate_micros` | 977fe45, a8c4d8d | Charges of that PoP. Their last rate stands in for the time of the upgrade. |
| `MeterState.edges`, `PopMeter.displaced` | Up to c799ea53 | Unattributed credit, which the meters refund |
| `PopMeter.stall` | c799ea53 | The stall continues. Its unexplained silent sessions become final. |
| `WindowSpend.disputed_micros` | c799ea53 | A final estimate |
| `Silence.entries`, `AudienceEstimate.joiners` | 5a9f0395 | Silent floors and manifests |
| `AudienceEstimate.active_rate`, `duplicate` | 5a9f0395 | Printed by a replay. The first is the sum of the PoPs' rates, and the second a deduction. |
| `lag_ms`, `silent_micros`, `shortfall_micros` (8), `departed_rate` | | Not needed: another field includes each. |
| `surplus`, `overlap`, `overestimated_micros` | c799ea53 | Not read: they are deductions. |
| Recent means, forecasts | | Not read: the next readings or plan replace them. |
| The edges' accounts, grants and prepaid seats | Up to c799ea53 | Not read, as the changelog says: an upgrade ends those processes. |

**Tests.** `TestWindowKeepsTheSpendThatNoMeterShows` opens what each release stored with a metered, an unmetered, a stuck, a retired and a logs-only PoP, and a dead edge. Before the fix it counted 17%, 15% and 39%
of what 977fe45, a8c4d8d and c799ea53 had. `TestEveryStoredFieldIsReadOrHasAReasonNotToBe` fails when a field of any fixture is reserved without an entry in its table.
`TestStoredLogsVerifyAndReplayUnchanged` now has data of 5a9f0395, with ceiling groups. On real processes, the three upgrades now bill 90%, 93% and 94% of the cap.

**Cost.** A PoP without readings is charged its last rate for the time of the upgrade, even if its viewers have left.
