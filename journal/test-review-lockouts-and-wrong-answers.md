# Review of the tests after the fixes of lockouts and wrong answers

A model-run review, which wrote none of the changes, read the changes of existing tests, the simulated world, the load generator, `test/promises` and `docs/guarantees.md` from ae9a1c3a to 096c8f28.
It ran four tests in their earlier form or with their figures logged. It ran neither CI nor a test on real processes, and only read the repairs. `internal/lab/checker` and the scenarios did not change.

## Unjustified, and since repaired

| Change | Reason | Repair |
|---|---|---|
| eb7d77ec: a viewer whom a gate admitted while no edge answered may be cut off | 5a9f0395 promised that nobody who plays on is cut off for money, and this included viewers who had only failed over. | ec68f5d0 undoes it with its tests, and expects `gate_readmits_without_seat`. |
| ac9f10da: the guarantees' row "Only its manifest" allowed an excess only for a gradual or late replacement | It was false: a sudden pause bills 1.05 behind late meters, and a small one is not reserved. | The earlier row is restored. |
| [A change of server in a freeze](bugs/change-of-server-lowers-a-frozen-ceiling.md) was open without a test | Each open bug needs an expected failure. | 65fb9743 adds it. |
| bc774eeb: `TestCostlierFallbackIsOfferedOnlyOnceItIsPaid` loses its case with `reserve_worst_case` | That case failed: a viewer was sent without a seat to a costlier PoP that was added after its join. Its replacement checked only a joiner's price. | 326bf1d1 restores the case, and fixes it. |
| bc774eeb: `TestOneUngatedProviderCostsStockPlayersLittleBitrate` requires 3,000 kbit/s of standard players, not 3,774 | The limit followed the result, 3,084. A share of 4,500 does not show that the old one was wrong. The fix is right, and its cost is recorded. | The old limit is the expected failure `ungated_fallback_shortens_manifests`. |
| c031fad8: `TestFrozenCeilingSurvivesAnEdgeThatMissedItsPeersStart` waits 1 ms before each poll | It still failed without that. The edge reads an `elapsed` of 0 as absent, and the module rounds down. | 096c8f28 keeps the case of 0 ms as `missed-start-lowers-ceilings`. |
| ac9f10da: the lower limit of `TestStreamOfPassivePlayersThatOutstayTheOthersStaysWithinTheCap` falls from 0.9 to 0.5 | The old 0.9 to 1.5 bracketed a bug, so a new bracket is fair, and the test gains limits of 1 and of no refusal. But 0.5 and 0.3 were far below the results, 0.72 and 0.82, and the remaining failure of 1.61 could reach 1.99. | The limits are 0.7, 0.8 and 1.65. |
| [A partly shared cap](bugs/partly-shared-cap-stays-pending.md) stays pending for 15 to 30 min | The case had no expected failure and no README entry. | It is the expected failure `moved_manifests_keep_a_cap_pending`. |

## Justified

| Change | Reason |
|---|---|
| 966dd8d2: the load test's PoP lets an offer stand whose answer was lost, and the guarantees say so | The record is more lenient, but was wrong. At 5a9f0395, `docs/integration.md` already said that an offer may apply before the PoP learns of it. [The two runs](bugs/headroom-at-a-starved-agent.md) are indistinguishable, and the limit is still one that the PoP offered. |
| The same: what that record no longer sees | An agent that forgets its answers, or misses a cut whose request failed. The agents' tests judge both, and `TestResentOfferIsAcknowledgedAfterARelease` keeps the old record. So a load test without a violation now says less than before about a starved agent. |
| c031fad8: `checkHolds` lowers the reference of a session that is moved in an outage's first 5 s | Its data is fresh and its budget confirmed then, so the move may cut. The period without telemetry has no such exception, and a cut below the new PoP's commonest rung still counts. |
| c031fad8: the ledger's world stops a second tab without a seat after 38 s | It models the new gate, which has its own tests and a run on real processes. The upper limit falls from 1.3 to 1.05. The 38 s are the best case, and the README gives 40 to 70 s. |
| c031fad8: a second tab without a seat may be cut off | It never had a seat, so it is a joiner. Since 99fd2975 the edge stops the later tab, and two tests open theirs from the token, as a real one does. |
| c031fad8: the failure `grant-without-a-reduced-step` has players that reach no edge | The earlier case was a held session that is not stale, which the edge no longer proposes. |
| 6af81601: the status's test counts a refused resumption as waiting | That viewer plays nothing and waits for a seat, and the limits are unchanged. The expected sum depends on the status's own `WaitingCount`, which the plant's figure should replace. |
| 6e40a220: `TestStandbyKeepsTheCDNFromASlowPackager` allows a second 507 | The old 200 listed segments without their sizes, which was the bug. A 507 also keeps the CDN from the packager. |
| 6e40a220: the standby lists a long window at once only if its edges have served it | The old test required that same bug. The new one requires all sizes. `TestFirstViewerOfAnUnusedStreamKeepsItsURIs` allows a cold standby 1 s, and the manual states that cost. |
| ab762341: the generator's gates avoid failed edges | `steer gate` does so after one failed request. The generator needs two failed TCP checks, and does so only with a balancer. |
| e3cd92e1: the generator's gates wait 1.5 s, and the plant has one check in flight | Both are what `steer gate` does. The old 400 ms modelled no real gate. |
| bc774eeb: a joiner behind a gate needs seats for its manifest if it has a fallback without one | The old expectation was the bug. A joiner without such a fallback keeps it. |
| 33884fd8: the sources overlap for 3 s in `TestSpendCoversTheBillAndCountsEachByteOnce` | The limits become exact. The earlier test still passes, so nothing is hidden, but no test keeps its abrupt change. |
| 9a7011af: a token that a PoP refuses is searched | The fix needs those lines. A new test requires that they displace no playing session. |
| 5e525d6f: `HOLD-BACK` keeps its value after `EXT-X-ENDLIST` | RFC 8216 forbids the change that the test expected. |
| `reply-digests.txt` is recorded again | It pins the replies, which the fixes change on purpose. The review did not compare the replies. |
| 1113dec4: the explanation's cause follows the planner's limit, and the notice `cap_limits_bitrate` needs no alert | The old expectation named a wrong cause. The notice reports no fault. |

## As strict, or stricter

| Change | Reason |
|---|---|
| Former expected failures: `early_manifests_refuse_joiners`, `groups_at_the_lowest_rung`, `groups_leave_few_seats_without_ledger`, `capacity_ignored_without_cmcd`, `restore_misdates_a_backlog` | The same workloads pass the same or tighter limits. |
| Narrowed ones: `joiners_take_paused_manifests`, `late_meters_lock_out_short_sessions`, and those of a full restart, a corrected clock and `HOLD-BACK` | The old workloads pass, and each remaining case has a test and a README entry. |
| New ones: `mass_departure_reserved_as_pause`, `cap_cut_below_gated_manifests`, `forecast_lags_a_deep_cut` | Each has a README entry. The first is the cost of a fix. |
| 55e94f24: the fuzz campaign exempts no seed | Seed 1597 must now pass, with the same plan. |
| d5ed6986: two tests of pools move to `systemtest/readiness_test.go` | Their cases now run on whole clusters, and the expected failure passes. |
| The agents' random faults also lose answers; the gates' fixture dates its moves; the module states `elapsed` in its first report; changed signatures and messages | No limit or seed changes. |

## The arguments that no fix is possible

| Argument | Verdict |
|---|---|
| [Paused manifests](paused-manifests.md#what-no-rule-can-fix) | Sound where the lowest rung does not fit beside the paused manifests, which covers `mass_departure_reserved_as_pause`. As it admits, it does not explain the bill of 1.23. Nor does it show that `late_meters_lock_out_short_sessions` must refuse 9 joins in 10, since the rule assumes turnover elsewhere. Those two are trade-offs. |
| [Seats without shards](bugs/seats-without-shards.md) | Sound in that some surge exceeds any stock. It is no proof for the two tests: the cap pays for their joiners, the split is a choice, and one option is untried. |
| [A cap in the next window](bugs/distant-scheduled-cap.md) | Sound while a module that reaches no edge keeps its floor. 55 floors cost $9.03 an hour. |
| [Declared headroom](declared-headroom.md#why-two-cases-remain) | Sound, and a test checks both premises. As it says, it shows that the promise conflicts with the tested availability, not that it cannot be kept. The requirement is the promise, so both cases remain bugs. |
