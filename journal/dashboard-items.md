# The dashboard's wrong figures, one by one

Model-run trials of 5a9f0395 listed 13 faults of the dashboard, and four wrong figures with televisions. Each was first repeated: in simulation, with the plant's hidden state as the truth, on real processes, or by reading where the page's text sufficed.
After the fixes, `steer up` played 4,000 viewers in the field for 8 minutes, with windows of 4 minutes, a killed edge, a dead PoP, a slow last mile, a peering fault and three cuts of the cap. Chromium showed the page.
The causes are in [the counts](bugs/status-counts-twice.md) and [the causes](bugs/status-names-wrong-causes.md).

| Item | Before | In the browser after the fix |
|---|---|---|
| 1. Capacity is blamed for the cap | In 17 of 33 sampled decisions, at a third of the PoP's capacity | "bound by the spend price" |
| 2. No finding at a third of the bitrate | Repeated | "The cap of $0.5400 holds the ceilings at 1049 of 7800 kbit/s" |
| 3. The money figures contradict each other | A forecast of $0.49 beside a spend of $0.60 | "$0.19 to $0.27 of $0.30", a forecast of $0.26, and "up to $0.4148 is spent or committed" |
| 4. Waiting joiners | 423 for 296 | 155 waiting, beside about 160 fewer viewers |
| 5. A last mile blames PoPs | Three notices, down to 42%, for 3 minutes | Only the last mile's finding, which names one estimate |
| 6. `meter_doubtful` | After each outage of a PoP or of the ledgers | Absent after the PoP's outage. In simulation it remains for nearly idle PoPs whose counters stood still through a blackhole of all paths. |
| 7. An ISP fault's count | No "at least" | "At least 808 viewers affected" |
| 8. `--next-window` | The finding already named the scheduled cap, and the command gave no warning. | The finding names it, and the command prints a note. The wait itself is the known issue `scheduled_cap_refuses_joiners`. |
| 9. A killed edge | 5,594 viewers for 3,970 | At most 4,058 for 3,980 |
| 10. Reasons conflict with findings | By reading: the planner's verdict expires before the finding, and a last mile outranked a failed PoP. | "requests to alpha-r01-1 fail for all ISPs", and "the latest measurements give no viewer a reason to move" |
| 11. The bitrate | 567 kbit/s for 365 | 0.37 Mbit/s at the lowest rung |
| 12. A dead PoP's panel | "0 viewers at unknown" | It lists the cohorts of its remaining viewers, or else of its region. The past view still says that no breakdown is recorded. |
| 13. Smaller faults | By reading | The focus follows its row, a phone shows the stale banner over a panel, and "1 viewer". An incident's effects are labelled "meanwhile, from any cause", so they still include a cap's refusals. |

## Televisions

| Figure | Result |
|---|---|
| The lowest possible cap is far above the lowest rung's cost | It includes the credit that has been sold, which is the known issue `lowest_cap_includes_sold_credit`. |
| Without a usage API, the spend is far above the logs | It is a bound. The dashboard now shows the range from the logged spend. After 12 replacements of members, $35.94 for a bill of $0.013 has become $0.0082 for $0.0078. The hung edges were not repeated. |
| `Limits` | `steer status` already named shared playlists, and the dashboard now does. The low count did not repeat in simulation, where it is within 10% (`TestStatusCountsTheViewersOnSharedPlaylists`). |
| "The cap of $4.00 is pending" | Fixed. |

## Not fixed

With all viewers at the lowest rung under a pending cap, the forecast began at 1.6 times the window's bill in simulation, and converged. The measured rate was up to 1.5 times the true one, probably through the offsets, which average over 90 s. No fix was tried: it is the known issue `forecast_lags_a_deep_cut`. Under a cap that only limits the bitrate, it is within 10% from the second minute on.
