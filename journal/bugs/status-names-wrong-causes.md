# The status and `steer explain` named wrong causes

**Found by** model-run trials of the dashboard and of televisions.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Ceilings that the cap set were "bound by the PoP's capacity price". | A PoP's target includes the spend price, and `explain` took any target under the lease's ceiling for capacity, even by 1 kbit/s. | It uses the limit that the planner recorded. | `TestStatusNamesTheCapThatLimitsTheBitrate` |
| "Nothing needs attention" at a third of the bitrate | No finding covered it. | The notice `cap_limits_bitrate` | The same |
| The commitments were 160% of a scheduled cap, which was not pending. | Only a change within the window made a cap pending. | So does a cap below the previous window's. | `TestStatusCountsEachViewerAndWaitingJoinerOnce` |
| "The cap of $4.00 is pending: $1.46 is spent or committed" | The settings were a second newer than the leader's status. | A cap above the commitments is not pending. | `TestCapThatPaysForTheCommitmentsIsNotPending` |
| Healthy PoPs "deliver about 42%" during a fault of the last mile. | The slow downloads lower the estimates. | The last mile's finding names those estimates, and the PoPs have none. | `TestIncidentsMatchTheTrueEventsAtAnyAudience` |
| `meter_doubtful` for 5 minutes after an outage of a PoP or of the ledgers | The counter was compared with the use that a dead PoP's players still reported, or that the ledger had extrapolated. | A long increment is doubtful only if it is far below the later use too. The bound is unchanged. | `TestOutagesMakeNoTrueMeterDoubtful` |

**Cost.** A PoP whose target is above three quarters of what the cap pays for counts as bound by money. A silent brownout that begins during a fault of its region's last mile shows only in that finding's text, where it was a notice.

A first fix of `meter_doubtful` ignored every increment that spanned an outage. It hid a counter that falls behind during one, so 20 cases of `doubtful_meter_test.go` failed.
