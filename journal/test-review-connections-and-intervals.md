# Review of the tests after the changes to connections and report intervals

A model-run review, which wrote none of the changes, read every change of an existing test, fixture, simulator file and load generator file from 8df19cb2 to d5c3fd84.
It compared the simulated players with `web/player`, and ran the trials below, but neither CI, the partition test nor the load generator. No checker and no limit of an assertion changed. It did not read the new package `cdncache`.

## Weaker

| Change | What is no longer checked or promised | Justified | What would restore it |
|---|---|---|---|
| With `player.load_balancer`, the generator's connections end after 3 s without an acknowledgement (7d1eee87) | That players survive a silent edge by their own timeouts. `mixed-herd.yaml` and `direct-herd.yaml` get a milder fault with no change of their files, so their results do not compare with earlier ones. | For the HAProxy listing of docs/connections.md (trial 1). Not for `edge-balancer.conf` as shipped, or the chart's Service, which close nothing. docs/scenarios.md does not name this effect of the flag. | A field of its own for that timeout, named beside each result, and one run without it. |
| Simulated modules defer samples, and their timers are exact (5b46a841) | A deferred message carries the lateness of two samples, against the margin of one. Real modules with late timers are cut to the lowest rung (trial 3), and no simulated one is late. | The rule itself matches the module. The exact timer is older, but now hides a cost of this change. | Draw a lateness for each sample, and fix the overdue time. |
| No test combines `X-MAY-DEFER` with a stretched interval (5b46a841) | "Its directives keep their times" fails after any overload (trial 2). Virtual time has no overload, and the new tests use only a TTL of 2 s. | No | A test of an overload interval between 2 and 4 s, and of its end, with a player that keeps its last TTL. |
| The generator answers a broken socket with a new one at another edge, at the next report (2ddc85f0) | The real module's `onLost` keeps its endpoint. Without a balancer it tries a socket and a poll at the dead edge, waits an interval, and then knows only the edges that a manifest or a reply has named. | Behind a balancer. The free choice of an edge is older; it now also saves the poll. | Without `load_balancer`, keep the edge until a poll has failed. |
| The generator counts no failure for the end of a socket that has not reported yet, or whose module has been silent for over a TTL and 1 s (c11f51e7) | The second used to hold only for a timeout, and now holds for a reset or a close. An edge that drops connections before time 0 shows in no count of failures. | Mostly: a paused module has closed its socket. But a generator that lags also looks paused. | Count these ends separately. |
| The generator takes a 503 to an upgrade, and the close status 1000, as valid (2ddc85f0, c11f51e7) | Both failed a run. An edge that refuses sockets below its limit now only raises the count of failures. | The 503 is in the API. api/websocket.md lists no status 1000. | Require `steer_shed_connections_total` to explain each 503, and treat 1000 as invalid again. |
| The generator no longer checks that a pushed grant is for one of its sessions, and `TestPushStreamCarriesOnlyItsPopsGrants` has no foreign session (1017a7b2) | That a stream has no other sessions' grants. The check of the PoP stays. | Yes: `session_prefix` is gone, and first grants go to every gate. | Nothing. New tests cover the subscriptions. |
| `testPopFindsPool` runs the reporter as that of a declared PoP (2c764f9f) | That the reporter of a PoP with a capacity finds a pool and ships to it. | Partly: its lines have no token, so that reporter probably no longer ships them. | A second case with a capacity and a session's line. |
| The viewers of time 0 may connect over 60 s in place of 20 s, and their sockets send Pong frames (f63a58fe, c11f51e7) | A third of the rate of handshakes, if a run starts 70 s early. No browser sends those frames. | Yes: both precede the measured time. But such a run no longer shows that its audience can connect in 20 s. | State the ramp beside a result. |

## As strict

| Change | Reason |
|---|---|
| `TestPartitionedEdgesNearTheCap/Floors` ends with a low headroom and a drain (fc2fd137) | The workload, the faults and all limits are unchanged up to that phase, and every window is still checked. The condition of 0.7 never said in which window the headroom binds. The drain now meets it after the partitions have healed, so it proves nothing about them; `MixedPlayers` still has it without a drain. `computeHeadroom` gives the same values as before. |
| The limit on a dead edge's credit at an idle premium PoP (0213e582) | It changes no existing test, and `TestBillStaysJustWithinTheCapUnderFaults` keeps its 0.85. Both new tests can fail (trial 4). The product counts less than before in one case, which its record states: what a cut-off edge adds to a premium PoP whose counter sticks. No test has that case. |
| Two entries leave the known failures (991f32a6) | Each has a fix. This review did not repeat those intermittent tests. |
| A simulated standard player repeats a failed poll after its last TTL (ce85c171) | Stricter: it waits 4 s in place of 2 s. Its polls already followed the TTL. |
| The simulated module's rule for deferring | `IsDeferrable` has the module's thresholds. Trouble ends the permission, and a change of edge loses the sample. It keeps a sample through a pause, which the module loses; the edge ignores one over 8 s old. |
| The relay's format and packed batches omit `MayDefer` (`edgeOnlyFields`, `ingest_test.go`) | Those players send every sample, which is more load. A run through the relay therefore says nothing about deferral. |
| The generator keeps a poll's connection beside the socket, backs off, holds a stretched TTL, and repeats a poll that crossed a close (c11f51e7) | Each follows `connection.js` or Chromium. Holding the TTL lowers the load of an overloaded edge, as real modules do. |
| The generator ships every line of every viewer, through the reporter's router or as a CDN's stream (2c764f9f) | More load than before, with real byte counts. Invalid lines still fail a run. Lost lines are now counted, and fail none, as before. |
| The generator's gates subscribe and renew with the gate's code (1017a7b2) | It adds lookups and first requests, and still verifies signatures. A bug in that shared code can no longer show as a difference. |
| Shared playlists run on real processes (f3f2083a) | New load, and its errors fail the run. |
| `connection.test.js` closes with 1008 in place of 1006 | The assertions are unchanged, and two new cases cover 1006. |
| `shipper_test.go` is deleted | Both tests are in `logship/router_test.go`, with the same limits. |
| `TestRestoreRefusesDamagedLogSamplesBeforeItWrites` also removes the size file | A deleted `samples.log` alone is now damage, and has its own test. |
| The fixtures of `httpapi`, `connection`, `reporter`, `edge` and `api` | They follow new signatures. `loggedAudience` and the malformed reports have one more check each. The idle timeout of an hour is longer than the client's deadline. |

## Trials

1. Chromium polled through HAProxy with the documented settings, over TLS, and one edge's packets were dropped. With `tcp-ut 3s`, no poll failed and the longest gap between replies was 7 s. Without it, 19 polls failed and the gap was 18 s. Modules had 8 to 10 s between directives either way.
2. An edge with 200 real modules was short of CPU four times, for 2 s each. It cut them from 7,800 to 365 kbit/s 513 and 509 times, against 55 and 68 times before 5b46a841, and never without the shortage.
3. Each tick of 200 real modules was up to 450 ms late. They were cut 22 and 14 times in a minute. With the module of 5a9f0395, or the edge before 5b46a841, none was.
4. `TestIdlePremiumPopKeepsLittleOfADeadEdgesCredit` fails with the earlier `meter.go`. `TestStuckPremiumCounterKeepsTheCreditOfACutOffEdge` fails if the hidden rate is 0, with 0.989 of the bill counted.

# Review of the tests after the changes to paused manifests and reconnection

A second model-run review, which wrote none of the changes, read every change of an existing test, fixture, simulator file and load generator file from d5c3fd84 to 62486114.
It ran the trials below on b5643de3, but neither CI nor the project's tests, and of the load generator only three runs without a fault of a node. No checker changed. One limit of an existing assertion became wider.

## Weaker

| Change | What is no longer checked or promised | Justified | What would restore it |
|---|---|---|---|
| `TestPlayerWithTheLongTTLCountsAndKeepsItsCeilingUntilItIsOverdue` waits 6 s for the cut, in place of 5.4 s (fed462e8) | How soon a silent player with the long TTL is cut. The product's time rose from 4.66 to 5.32 s, also for standard players, whose poll has the lateness of only one timer. | For deferring modules (trial 3). Not shown for standard players, which this test uses. | Keep the earlier time for standard players, or test both sides of the new one. |
| The generator's module takes no poll's reply with `X-DEADLINE-MS` as an admission (67a9be23) | The real module arrives on such a reply if it is in time. No direct run now has an arrival under a reused admission token by a poll, so the checker cannot see one that exceeds a headroom. | Partly: ignoring the deadline was wrong too. | Pass the deadline to the plant, as `readDirective` does for a socket. |
| `TestRepliesEqualThoseOfThePlainRenderer` sets `skipsVariantReads` (5444715d) | That the server as shipped gives the recorded replies. The test turns off a part of the product, which reads playlists and so fixes their segments' dates. | Mostly: the digests depend on the times of the reads, and a new test covers the reads. | Run the same packager with those reads, and check only that no listed URL changes. |

## As strict

| Change | Reason |
|---|---|
| The generator has no timeout for acknowledgements (014c36c6) | Stricter. `TestPollThatTheBalancerEndsIsRepeatedAtAnotherEdge` went with its code. The section "The generator" of reconnection.md still says that it has that socket option. |
| New polls and sockets avoid an edge that has failed two checks, and a socket that was opening follows the player to its new edge (e7931ecb, 2c426b89) | Milder than before, but it needs `player.load_balancer`, and both documented balancers try another edge after 300 ms, without any check. Open connections still wait for their timeouts. Reconnection times do not compare with earlier ones, and docs/scenarios.md names only the flag's effect on joins. |
| The backend, the gates and the log shipper open two connections to each edge before time 0 (014c36c6) | Real ones have theirs during an event. Those handshakes leave the measured time; the players' do not change. |
| A simulated arrival is decided with its announced grant (4f5103bf) | Milder than the commits since 1017a7b2, but `openSession` of the real gate calls the same `RecordRequest` before it decides. |
| A resuming module sends a state, drops a report that crossed a poll by scenario time, and discards replies from before its pause (67a9be23) | Each follows `connection.js`, and the edge must now spend a token. The checker is unchanged. The change removes a reported violation whose history was not kept, so only a repeat of that run can show that this was its cause. |
| A `telemetry_loss` event drops deferred samples (62cad011) | The edge gets less data, and the oracle is unchanged. It drops all of them even if `fraction` is small, and delays none, so such an event is harsher than its file says. |
| 58c0a6c9 tightens three tests, and 62486114 undoes it with the product's change | The earlier tests and limits are as before both commits, and so is the ledger's code. `TestJoinersDoNotTakeTheManifestsOfPausedPlayers` stays as an expected failure, with a limit of 1.6. No test has the dip of trial 1 or the gradual pause of trial 2, which another fix must pass. |
| `TestUnusedVariantGetsNo503FromAStartedEdge` becomes a test of an unused stream (5444715d) | The statuses are unchanged, and an unused variant must now get 200. |
| `TestShortenedLogSamplesOfABackupAreDamage` (f00a798e) | It keeps every case, and adds zeros. |
| The fixtures of `ledger`, `edge`, `playlists`, `hls`, `platformtest` and `test/connections` | They follow new signatures and the gate's new state file, with the same assertions. `batchesFrom` is 0 in the earlier tests. |

## The first review's weaker rows

| Row | State |
|---|---|
| Connections end after 3 s without an acknowledgement | Resolved by 014c36c6. Results from 7d1eee87 until then had that timeout. |
| Simulated timers are exact | Partly: fed462e8 fixes the overdue time, with a unit test (trial 3). No simulated module is late. |
| No test combines `X-MAY-DEFER` with a stretched interval | Resolved by 2792ebdd, daf15528 and da453325, with two tests (trial 3). |
| The other six | Open. |

## Trials

All ran on real processes.

1. 100 players without a gate had sessions of 60 s, under a cap for 200, and nobody joined for 15 s. Two minutes later, 148 and 149 of 150 passive joiners were refused, and standard players had fallen from 2,000 to 390 kbit/s. Without the gap, or before 58c0a6c9, neither happened.
2. 100 players paused one by one over 200 s while 100 joined. Their return billed 1.28 of the cap with passive players, twice, and 1.11 with standard ones. If all paused at once, it billed 0.93.
3. The first review's trials 2 and 3 had no cut and no abandoned socket.
4. A gate's state file and a backup of 5a9f0395 both opened. The gate served all 8 stored sessions with no edge, and none without the file. After the restore, `steer spend` equalled the bill.
