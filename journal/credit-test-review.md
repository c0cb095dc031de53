# Review of the tests after the change to credit

This is a review by a model that wrote none of the code. It compares the tests of cfb278e3 with those after the change to [expiring credit](expiring-credit.md), and judges each
relaxation by the design's promises and by the sort of the tests that preceded the change: 340 promises, 102 changed promises and 57 mechanisms.

**Method.** A script compared each test function of cfb278e3 with the one of the same name, or else with the most similar new one. All differences of the budget's tests were read.
The rewritten oracle of `steer fuzz` was read only in part: its checks of the spend, the service and the falls of ceilings, not those of slices and grants. Planted bugs are the evidence for those.

## Tests that are gone

No test of a promise is gone without a successor. Most are renamed, or are rows of a table with the same workload and limits. The old failing fuzz seeds remain as regression plans. These have no exact successor:

| Test | Now | Verdict |
|---|---|---|
| `TestNoDirectiveIsExtendedAboveTheLimit` | `TestNoGrantOutlastsTheCredit`, `TestCreditPaysForEveryGrantThatAPlayerMayHold` | Agreed. An edge has no limit that can fall: liability ends by time. |
| Five tests that prepaid seats are used once | `TestRestartsOldDisksAndDuplicatesReuseNoSeat` | Agreed. An edge has no money on disk, and the sort asks for one test. |
| `TestRestoreKeepsTheManifestFloorsIfAllEdgesHaveOldDisks` | One restore test without disks | Agreed, for the same reason. |
| `TestMeterWithAHiddenLagNeitherSwingsTheBitrateNorBreaksTheCap`, and others with a counter that lags or omits bytes | They assert the finding and committed <= cap, not the bill or the bitrate. | Agreed. A rising counter is trusted, and a disagreement raises a finding. |

## Relaxations that are agreed

| Check | Old | New | Why |
|---|---|---|---|
| Lowest spend, hourly window | 0.98, 0.97 with late meters, and 0.997 in the test of the pacing | 0.92 | The design accepts 85 to 94% as the price of today's grant, and the target is 92%. |
| Lowest spend, windows of 5 and 10 min | 0.97, or 0.98 and 0.983 in the test of the pacing | 0.94 | The same. The sort allows the measured value if it is recorded and the cap still binds. |
| Lowest spend behind late meters | 0.97 | 0.95 | The same. |
| Lowest spend under repeated kills of edges | 0.95 | 0.9 | The same. |
| Bill after paused players without a gate return | At most the cap | So only with `reserve_worst_case`. By default the excess must be reported; the bills are 1.40 to 2.14 of the cap. | The bill of manifests can pass the cap if many departed viewers return, and the sort applies that to pauses. But see the [first case below](#reproductions-on-real-processes). |
| Bounds at each step under random faults, with all kinds of players | Default settings | With `reserve_worst_case`; by default only the bill | Manifests are committed for the measured audience. |
| Reloads in the rate of an ungated manifest | Default settings | With `reserve_worst_case` | Reloads are overhead, which the meters measure. |
| A gate is removed, or an ungated PoP added, after an edge's restart | Accepted under the same cap | The test raises the cap until it is accepted: 1.15 times for standard players, 1 for modules. | The sort lets a rise be refused or pending. The test has gained a check of the bill. |
| A costlier PoP is added for modules | Accepted | Accepted if it is premium | A floor pays for the costliest listed standard PoP. |
| A module's fallbacks | None costlier | Costlier standard ones are listed. | The same. |
| Throttle after a lower slice | 3 rounds | 75 rounds | Sold credit is not recalled: liability ends by time. |
| Share of viewers that reach premium without the ledger | 0.1 to 0.5 | 0 to 0.5 | Without a confirmed budget no cost rises. |
| Two tabs reserve two floors | 1.95 to 2 | Not checked; the bill is. | No account names a session. |
| Edges on empty disks learn overrides while no shard can sell | Prepaid seats admit the joiners. | The test injects seats. | Prepaid seats are gone, and the test is about the overrides. |
| A planted undercount on real processes | Found as a bill over the cap | Also found as a count below the bill | Either finds the bug, which is the promise. |
| Oracle: bound of the spend | Covers the bill | Less what a rising counter has hidden | A rising counter is trusted. |
| Oracle: money in use after faults | Against the cap | Against the cap less the credit and seats of dead edges and closed accounts | Liability ends by time, and a restore counts old slices as spent. |

Three changes follow from the protocol, and from no sentence of the design. They are agreed because they weaken no promise:

| Check | Old | New | Why |
|---|---|---|---|
| End of a grant | `Guard` before the end of the allowance | The end of the credit | The ledger counts `Guard` in each window's backlog. |
| Bound of the rate | The liability at the instant | Its highest value within `MaxSkew` before | Credit is dated by the edge's clock. The bound of the spend has no such tolerance. |
| Oracle: age from which a missed round explains a cut | 2.5 s | 3.5 s | The round passes through a shard. The limit of 5 s for raises is unchanged. |

## Relaxations that are not agreed

| Check | Old | As ported | Now |
|---|---|---|---|
| Bound of the rate under random faults, for modules with default settings | Checked | Not checked | Restored, and passes. Modules pay before the bytes. |
| Throttle after a lower pace | 3 rounds, at most 2,500 kbit/s | 75 rounds, 2,500.5 | Restored, and passes. |
| A failover at a restarted edge is paid | On the PoP of the failover | On whichever PoP the reply names | Restored, and passes. |
| Committed <= cap beside paused players without a gate | The sort requires it. | One sample, at least 60 s after the audience changed, and none in a test without a pause | The highest values during the pause are 1.000, 1.007, 1.021 and 1.043. The last two are asserted, as `status_overstates_commitment`. |
| Bill under retries without a gate, with default settings | At most the cap | Not checked | Restored: 1.119, `ungated_retries_exceed_cap`. Retries are overhead, but these players follow the manual, and none of the two stated conditions applies. |
| Overhead charges in 120 s | At most 4 | The same, after the test has filled the pool | Both run. Without the fill it is 5: `short_first_overhead_charge`. |
| Ledgers and edges are lost together | A binding cap | `cap_ratio: 5` | Both run. Under the binding cap nobody joins, as before the change: `seats_lost_with_edges`. |
| A viewer joins without controllers and ledgers, on real processes | 8 s or more into the outage | At any time | Not restored, because it failed in one run of two. `few_seats_without_shards` asserts the count of joins instead. |
| Lowest bitrate under repeated kills | 1,200 kbit/s in each of 8 seeds | One expected failure for the lowest of all | Restored, and passes in each seed. |

## Promises that became expected failures

These keep their old limits and miss them. The design changes none of those limits, so each is a regression and an open bug:
`silent_players_moved_by_cut_off_edge`, `move_to_costlier_ungated_pop`, `ledger_outage_in_short_window`, `repeated_kills_strand_credit`, `premium_evacuation_waits_for_seats`,
`silent_pop_lowers_bitrate`, `lowered_cap_stays_pending`, `lowest_cap_includes_sold_credit`, `stuck_counters_without_reports`, `few_seats_without_shards`. The first two concern the bill.
`moves_without_a_bucket`, `cut_off_edge_on_silent_pop` and `restore_unspent_money` miss lower limits of the spend in short windows.

`burst_shortens_manifests` is listed as fixed, but its test now sets the share per viewer itself. It no longer covers the ledger's computation of that share during a burst.

## Open findings about the cap

| Finding | Result |
|---|---|
| Random faults with channels, seed 187: the bound of the spend was 1% too low. | That seed passes, but the failure moves with any change of the budget. On one build only seed 368 of 400 failed, with a rate 0.5% over its bound for 2 s. On the next only seed 541 of 600 did, with a spend under 0.1% over its bound. Not traced: `bounds_briefly_exceeded`. |
| Fuzz seed 93 with pools: a restore undercounts. | The last slice went to a shard without a quorum, so no receipt has it, and the shard never installed it. The edges held less than the ledger counted. But a shard takes a newer slice of any age, so a message that arrived at the resume would be sold: `restore_omits_uncommitted_slice`. |
| Fuzz seed 248 with pools: joiners wait. | It still occurs, and was not traced: `joiners_wait_after_restore_with_pool`. |
| Fuzz seed 493 with pools: commitments exceed a lowered cap. | It passed on one build, and fails on the next: 4,662 of 4,550 micro-dollars in the next window. It passes with named edges. Not traced: `cap_cut_with_duplicated_pool_member`. |
| A counter that sticks during a halt is trusted. | The ledger counted 0.56 of the bill. [Fixed](restore-with-credit.md). A counter is still trusted if its PoP has no reporting player at the resume, because an idle PoP looks the same. |
| A rise of a price is not shown as pending. | Fixed, also for a higher rung and a removed gate. |

## Reproductions on real processes

Of the 25 reproductions of earlier budget bugs, 22 hold, in one run on an intermediate build. The review read these results and did not repeat them.

| Case | Expected | Measured | Verdict |
|---|---|---|---|
| 100 passive players pause for 70 s, 100 others join, and the first resume. | A bill within the cap | 137%, and 145% on a later build; 58% with allowances | An open bug. The design excuses departed viewers that return, but says that the audience includes paused players. The ledger holds their earlier rate, and then lets the joiners fill it: `joiners_take_paused_manifests`. |
| The only PoP has no meter, and the ledger changes its leader. | At least 80% of the cap spent | 57%, also without the change of leader; 80% with allowances | The bug of the change of leader is gone. The design counts a missing meter at the grants sold and sets no lower limit for it, but does not predict this loss. An open regression, not traced, and without a test. |
| The next window's cap is a fiftieth of this one. | 200 of 200 admitted | 54, as with allowances | The design does not change the value: it admits by the present cap. An open bug and no regression. The manual states it as a rule, because a seat has no end. |
