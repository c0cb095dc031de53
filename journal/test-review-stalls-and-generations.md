# Review of the tests after the work on stalls and generations

The verdicts are model-labelled, by a model that wrote none of the code. They cover 5a9f0395 and the commits after it, up to b5be0e0b.

**Method.** Every difference in an existing test, the plant, the oracle, the checker, the fuzz plans and the planted bugs was read. Each departed known issue was compared with its test and the manual.
Suspicions were tried with small tests. The browser tests, the planted bugs and the fuzz campaign were not run.

## Bugs found

| Case | Measured | Result |
|---|---|---|
| A request counter sticks while the bytes rise | The bill was 1.33 of the cap, `steer spend` had 0.59 of it, and there was no finding. | Fixed in f0683bfb. That fix, which this review had proposed, counted some requests of a quiet PoP twice until 1afd0145. |
| A fee changes within a month | $2 of bytes were -$3 on the invoice. | Fixed in a1e9434c |
| `log_delay` is removed from a provider that posts readings | `steer spend` had 2.45 times the window's bill. | Fixed in 7a52838b |
| A log with a `log_delay` stops while its players reach no edge | The bill was 1.46 of the cap, and 0.95 without `log_delay`. | A stated limit, like a stuck counter |
| The first fix of that, which this review had asked for | After a sold-out audience had left, 0 of 150 joiners were admitted, with no fault and no finding. | Reverted in 693b8a9a |

## Attacks that found nothing

| Subject | Trial |
|---|---|
| Mirrored pop-agents | The reservations, terms and verdicts were read. 500 new seeds of the agents' fault test, for each kind of advert, kept every headroom. |
| Upgrade from 5a9f0395, on idle real processes | The groups had leaders within 2 s, kept the settings, and passed `steer audit verify`. A restore that the old binary had begun resumed after 143 s. No viewer played, and `test/upgrade` has no such fixture. |
| A restart of all ledgers and controllers with only logs | The budget was confirmed again within 20 s. |
| A log's sender is down for 9 min, for each kind of player | The ledger never counted less than the bill. |

## The world, the oracle and the plans

| Change | Verdict |
|---|---|
| Commercial PoPs declare `headroom_kbps` | **An easier world,** though as the manual advises: the count is 12 times as high. It alone gives 251 to 182 ppm. Older figures are not comparable. Short fuzz plans keep the former count. |
| `progress_timeout` | Agreed. It is off by default, is only for standard players, and applies under `static` too. |
| Oversized segments come from a lower rung | Agreed, as the product's rule. The model gives it to every gate and shared playlist; the product needs `--substitute` or HLS, as the manual says. |
| A premium gate holds an unpaid failover; requests are billed | Agreed. Stricter. |
| Standby edges, and a module's report on a new connection | Agreed. The first is an option, and the real module does the second. |
| Edges must hold 3.3% of the free headroom, not 20% | Agreed. It follows the smaller stock, and a third must now be usable. |
| The status is checked in every seed | Agreed, but it proves little: the ledger now counts as overhead whatever does not fit. The oracle's own sum of the commitments is the evidence. |
| The oracle drops a slice of an earlier generation (seed 93) | Agreed. The node fences it, and a sale from it is still a violation. The seed fails with the old oracle. |
| It records the grants of an edge without credit (949) | Agreed. It checks more. The seed fails with the old oracle. |
| It reads the cap before each check (493) | Agreed. The seed fails with the old oracle. |
| An undated first estimate is no measurement (200343) | Agreed. The freshness promise forbids its use. The seed fails with the old oracle. |
| One more rung may be lost across a change of the ladder | Agreed. The exemption never applied in seeds 1 to 25. |
| The planted bug about two histories has three edits | Agreed. A second check masks it, and a durability violation is better evidence than a crash. The other planted bugs are only ported. |
| `test/promises` counts no listed premium PoP that has a gate | Agreed. That gate serves nothing unpaid, and the bill counts as before. Only the oracle now checks that payment's seat, which fuzz seeds 188 and 497 found missing. |
| 5a9f0395 made seed 1866 an expected failure | Agreed: it is a case of `raise-across-edges`. The campaign ignores any other failure of that seed. |
| 5a9f0395 made seed 2390 an expected failure | **A passing regression plan was given up.** It now asserts a bound of 1.12 of the cap. Agreed only because the design trusts a rising counter. |

## Changed tests

| Test | Verdict |
|---|---|
| Five checks of costlier settings, now in virtual time | Agreed. All cases remain, and one still runs on real processes. |
| `TestStatusShowsALastingExcessAsOverhead` | Agreed. It required commitments above the cap. |
| `TestJoinersReplaceDepartedPlayersWithoutAMeter…` | Agreed. It contradicted a test of the cap. Joiners now wait for a meter, which the guarantees state. |
| `TestPricingTheLossOfAProvider…`, `TestSurplusCapacityAbsorbs…` | As strict, in the former world. In the default one, the price of a loss gains nothing. |
| `TestSharedPlaylistsRelieveCongestionAndRecover` | **Weaker.** After seed 1 had failed, the totals became a sum of four seeds. The later stalls and the bitrate keep seed 1 and their limits. Its baseline now needs `expected_viewers: 1` to stall as before, so the test shows no gain over default manifests. |
| `TestRestartedLedgersWaitOnlyForAMajorityOfTheControllers`, `TestSettingsSurviveAChange…` | Agreed. The design forbids a cold start without witnesses. The timeouts and assertions remain. |
| `checkDelayedOldGeneration` | Agreed. The oracle starts to watch earlier, with the same faults and deadline. |
| The pop-agents' handover tests | Agreed. They are ported with their limits. |
| `TestResumeKeepsTheListedCeilings…`, the upgrade's backups, the restore under removed names | Agreed. Stricter. |
| Fixtures of the comparison, the session API, the packager and the transport | Agreed. The assertions remain. |
| `shadow-dip-after-edge-outage`, `seats_lost_with_edges` | Agreed. Both stay open, and their tests now show them more reliably. |
| Shaka's ban for dropped frames is off in the browser tests | Agreed. It is that player's behavior, and the manual lists it. |
| The new tests of fees | The cap is asserted without tolerance. **The other limits are fitted:** 0.70 of the cap where 0.72 is spent, and 1.6 times the bill where 1.5 is counted. They detect regressions, and show no target. |

## Known issues that are gone

| Issues | Verdict |
|---|---|
| `silent_meter_timeout`, `silent_players_moved_by_cut_off_edge`, `overstated_use_releases_floors`, `stuck_counters_without_reports`, `gate_removal_under_paused_players`, `move_to_costlier_ungated_pop` | Fixed, with the same tests and limits. |
| `restore_omits_uncommitted_slice`, `joiners_wait_after_restore_with_pool`, `outdated-file-hides-added-ledgers`, `upgrade-without-identity`, `restore-under-removed-names`, `trial-settings-without-ledger` | Fixed |
| `burst-of-joins`, `failover-without-headroom`, `logs-over-two-hours-late`, `passive-players-of-an-ended-member`, `floor-overhead-without-edge` | Fixed |
| `ungated_retry_reservation`, `repeated_kills_strand_credit` | Fixed, with the same tests and limits. The fix of the second was [taken back](ledger-outage.md) after this review. |
| `ledger_outage_in_short_window`, `late_ledger_outage_bitrate`, `ledger_outage_across_windows`, `moves_without_a_bucket`, `silent_pop_lowers_bitrate`, `cut_off_edge_on_silent_pop` | Still open, with the same tests, as `no_refunds_without_ledger` and `no_refunds_without_readings` |
| `slow-first-byte` | **Half moved.** The module no longer keeps changing its PoP. The edge still takes the wait for queueing, which costs most of the bitrate. That is steer's own fault, so eec3121f has made it a known issue again. |
| `status_overstates_commitment`, `committed_under_hidden_meter_lag` | The figure is fixed, since forecasts are no commitments. |
| `restore_unspent_money` | It passes by 2 to 3 points in three runs on real processes. No single cause was shown. |
| `unpaid_grant_after_price_cut`, `cap_cut_with_duplicated_pool_member`, `late-fresh-decision` | Errors of the oracle. The product did not change. |
| `committed_counts_estimates_twice`, `committed_during_rise` | **Moved, not fixed.** The double counts are now in `overhead_dollars`, and still withhold money: the sums are 1.55 and 1.23 of the cap. The guarantees state them, with no proof that they must stay. |
| `removed-ledgers-continue-old-log` | Fixed for a start on old disks. **A part is moved:** superseded ledgers that still run answer queries and confirm changes of `nodes`. |
| `overhead-without-ledger`, `undeclared-module-reloads` | **Widened.** Without the ledger, an edge now allows manifests beyond its credit, up to the top rung's rate. The design counts reloads as overhead, and the manual states it. |
| `failed-move-without-edge` | Fixed for a premium previous PoP, **at a cost:** the module returns there with no edge, on a floor that was priced for a standard PoP. The manual states it; it was not measured. |
| `joiners_take_paused_manifests`, `cast_without_gate`, `ungated_retries_exceed_cap`, `token-at-several-gates`, `unpaid-refusals`, `ungated-manifests` | True limits: the design's stated conditions and overhead. The default's bound for retries is all that the players can download, so only the worst-case arm tests the ledger. |
| `stuck_counter_without_reports`, `undetected_meter_lag`, `wrapping_counter_understates_spend`, `false_meter_jump`, `misdated_spend_of_gap` | True limits: a harmless world sends the same messages. |
| `lowered_cap_stays_pending` | A true limit: liability ends only by time. The timeout rose from 60 to 150 s. |
| `restart-waits-for-dead-replica` | A true limit of the recovery rule |
| `ungated-failover`, `module-without-edge`, `held-failover`, `no-premium-without-telemetry`, `unused-sessions`, `events-after-small-clock-step` | True limits of the promises of headroom and freshness |
| `outlived-token`, `retired-playback-key`, `shared-token` | Limits of tokens without shared state. Revocation is a missing feature. |
| `dvr-ceiling`, `subdivision-codes`, `token-from-query`, `shaka-single-pathway`, `videojs-expired-exclusion`, `videojs-disabled-subtitles` | Third parties' rules or faults, which the manual states |

A second model-labelled review, by reading, covered the later changes. It agreed with those of `test/channels` and the dashboard's test. It did not agree that `repeated_kills_strand_credit` is an expected failure again,
or that the fuzz seeds 908 and 1390 became expected failures without a fix. The first seed's test now bounds its excess.
