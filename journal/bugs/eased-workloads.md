# Workloads and alterations were eased after they had failed

Found by an independent model-run reading of the tests' history. A model that had written none of the changes reviewed them, and reran most originals.

| Change | With the original | Now |
|---|---|---|
| `7c7619b`: no tripled grants | They reach 2.5 of the cap with modules only, and 1.1 to 1.3 with other players, whose grants the record lacks. The replacement would pass with samples of 0. | Restored for `TestPartitionedEdgesNearTheCap/Floors`. Every workload also scales its recorded grants beyond the cap of each window. |
| `4293a52`: no comparisons in the ideal world | Passes | Restored in `93be74d` |
| `6fb84db`: a timeout of 20 s during the storm's ramp | `TestEdgesRecoverFromAStorm` passes 3 runs of 3. | Restored. For the benchmark, see [the storm](connection-storm.md). |
| `2f948f7`: windows of 30 s, fewer stock players and a higher cap | One run each, with no promise broken. Behind gates, the first join came 83 s after the last fault. Partly gated, it took 128 s, and the recovery check failed. | Still eased on real processes, since both are too near the timeout of 120 s for a steady result. `TestViewersPlayTwoMinutesAfterEdgeKillsInOneMinuteWindows` has the original values, but only kills of edges. |
| `357d795`: sessions of 10 min | Not rerun on real processes. The simulator spends 0.88 to 0.89 of the cap with 150 s, and 0.92 to 0.94 with 10 min. | `TestShortSessionsSpendMostOfTheCap` has 150 s and the limit of 0.85. |
| `56a5f13`: edges restart later | Fails, and was wrong: its reference includes pacing's overshoot to 5,100 kbit/s, and the ceilings fall to 3,900 without any restart too. The dead edge cost another 8% in that run. | `TestRollingRestartOfEdgesSoonAfterASurgeKeepsTheBitrate` has the original time, and a run without restarts as its reference. |
| `c661951`: 3% of the grants may lose over a rung | Fails: 7 of 344, and 1 of 351. Most had just risen, and the allowance had not paid for their reduced step (`grant-without-a-reduced-step`). | The 3% stay, since a count near 0 is no steady expected failure. `TestRenewalsAndRaisesKeepTheReducedStep` permits none after the first 30 s of a run without faults. |
| `79aced2`: a module fails over after two failed polls | Not rerun | Accepted: it changes no limit, and `checkFallbacks` still requires failovers. One run had 59. |
