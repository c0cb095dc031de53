# Review of the tests and known issues after the last fixes

The changes after 44b76510 deleted 15 known issues. Someone who wrote none of them read each changed test, oracle and behavior of the plant, and asked whether it is as strict as before.
A known issue may become a limit only if that follows from the five promises, or from a third party's fault. Five entries were restored, and two were added.

## Deleted known issues

| Entry | Claim | Verdict |
|---|---|---|
| `bounds_briefly_exceeded`, `joiners_wait_after_paused_edges`, `seats_exceed_next_window_after_restart`, `short_first_overhead_charge` | Fixed | Accepted. The same seeds and workloads now allow no violation. |
| `slow-first-byte` | Fixed | Accepted. The browser test now waits for two top segments in a row, where it judged the last one at a fixed time. That allows more time, and `web/test/requests.test.js` has the exact check. |
| `raise-across-edges` | An error of the simulator | Accepted. A socket cannot reach two edges. Edges are now drawn for each player's report, not for each batch, and no oracle changed. |
| `shadow-dip-after-edge-outage` | A wrong test | Accepted on the [recorded runs](bugs/shadow-dip-after-edge-outage.md), which were not repeated: one without a fault fails the old limit. The comparison alone is weaker on three times the capacity, but a second test judges each directive in the old world. |
| `idle-pop-admits-few` | A limit | Accepted. The test shows that the advertised count is used up, so more arrivals would break the promise of headroom. |
| `late-events-of-a-wrong-clock` | A limit | Accepted. It needs a player's wrong clock, and timely events can have the same bytes and arrival times. The guarantees had omitted the clock that is behind. |
| `no_refunds_without_readings` | A limit | Accepted. Without a PoP's meter, a refund could break the cap, and an edge without shards can confirm no money. The new bound of the bitrate is up to 3% lower than the old one, and was set after the result was known. On real processes with windows of 3 minutes, one such PoP and a killed edge left half of the cap unconfirmed. |
| `duplicate-edge-and-agent`, `outdated-agent-without-ledger` | No fix exists | **Restored.** [The proof](declared-headroom.md#why-two-cases-remain) is valid, but its two requirements are choices of availability. A lease would keep the promise. |
| `scheduled_cap_refuses_joiners` | A limit | **Restored.** No promise requires a module's seat to last 7 days, and shared playlists could be cut when the lower cap begins. |
| `overhead_counts_viewers_twice` | Fixed | Accepted for the late meter, whose readings equal those of replayed URLs until it reports. **Restored** for the removed gate, whose test still gives 1.23. |
| `grant-without-a-reduced-step` | Fixed | Accepted for a joiner's first grant. **Restored** for short credit, with a new test: held ceilings fall to the floor while all nodes run. Real processes showed it too. f34aafe0 then fixed it for sessions without telemetry, and the test keeps its workload for both cases. |

## Other changed tests

| Change | Verdict |
|---|---|
| Seed 95904 is an expected failure under `repeated_kills_strand_credit`, with a bound of 45% | **Weaker.** It passed before 508788cb, and one plan now leaves the edges 48% of their usable credit, where the oracle requires 50%. That is a regression of liveness, which [three attempts](unseen-load.md#spare-seats-and-unpaid-ceilings) did not fix. No promise is broken, and the oracle is unchanged. |
| The oracle excuses committed spend above the cap after a restore only if the settings changed | Stricter. But the ledger now computes the overlap as the excess over the cap, so at the resumption itself this check cannot fail. The bill and the oracle's own sum of the commitments are still judged. |
| `TestThreeChannelsEscapeAnOutageWithinTheCap` delivers the due logs after a deadline | As strict |
| The same test declares `expected_viewers` | An easier workload, with the same limits. The test expected every joiner to be admitted, which the manual does not promise for an undeclared surge without gates. |
| The connection tests keep clients in the backlog for an hour | As strict. A new test covers the 5 s. |
| `TestLedgersWithoutAStatusOfAnotherRoleChangeOnlyTheNodes` expects a refusal of `settings show` | Stricter |
| `TestLateLogsCountThePassivePlayers` expects departed viewers to be gone after one missed delivery | Stricter |
| `TestFirstGrantFallsByOneRungIfNoEdgeAnswers` looks 2 min ahead, not 20 s | Stricter |
| `TestEdgePaysForTheManifestsOfAModuleWithoutAGate` keeps only the variant without a filled pool | As strict |
| The tests of a restore's spend and of the export share their set-up; two tests of a halt are one | The same cases and limits |
| `TestLargeAudienceGetsFewSpareEdges` expects a quarter more edges | A new expectation with the same band, from a measured refusal of connections |
| Every test page reports `navigator.onLine` as true | As strict. It differs only on a machine with no network but loopback. |
| `.ci/browser` runs one test for two cores | Less contention from other tests; no test's limit or workload changed |

## Attacks on the changes

| Change | Result |
|---|---|
| Seats are returned at a graceful stop | No defect found by reading. The edge drops its seats before it reports that, accepts no later credit, and a lost request leaves them reserved. |
| Committed spend after a restore; refusals of superseded ledgers | No defect found by reading. The excess stays reserved, and what a meter shows becomes committed. |
| Silent floors | **New entry `late_arrivals_release_paused_floors`,** also present at 44b76510. After a partition of 5 s, the ledger has 119 floors for 166 sessions, and the bill is 1.03 to 1.04 of the cap, or 1.05 to 1.06 if the edge dies. The probable cause is that the edge resends its unacknowledged arrivals first, so the reports rise before the later arrivals are known, and count as returns. The guarantees had listed only the edge's death, as a limit. d290cf2a brought the partition to 0.92, but with 60 joiners at another edge it is still 1.02, probably because their arrivals take the recorded returns. |
| The share of groups | **New entry `groups_at_the_lowest_rung`,** also present at 44b76510: 1.50 of the cap after a pause, and 1.05 without one (1.04 before). Dropping the mean of the manifests makes it worse in the ledger's own test world: 1.008 without a pause (0.958 before), and 1.83 after one of 20 s (1.37). Keeping the mean fails `TestGroupsMakeRoomForASurge`. A reserve of the paused players' lowest rungs was not tried. |
| Unseen passive load, and the grant that a late report no longer pushes | No defect found by reading |
| Second tabs | Not caused by these changes, and not listed: their floors are not reserved for the first 10 s, and only the spare seats pay for them. With fewer spare seats, `TestHazard29TwoTabsWithOneGrantAreChargedTwice` billed 1.0006 of the cap. No test fails with the present ones. |

The planted bug "later windows have no cap" removed those windows, which made the new code panic. A second edit that avoided the panic also removed the seats' tokens, and a reviewer rejected it.
As that reviewer proposed, the bug now keeps the windows and lifts their limits. Seeds 1, 2 and 3 find it.
