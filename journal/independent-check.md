# Independent check

A model that had written none of the product listed its promises, recorded clients on real processes under faults, read
the guards, and reviewed the history of the fault tests. The check is model-run. To repeat the recording:

```sh
go test -tags extended -v -timeout 30m ./test/promises
```

## The promises

From the README and `docs/`. "Recorded" means that `test/promises` checks it. "Elsewhere" means that only the tests that
the documents name do.

| Promise | Checked |
|---|---|
| An edge applies no lower sequence, even across a restart, and nothing of a deposed controller | Recorded |
| A window's bill is within the cap, during any partition, with worst-case players | Recorded, also with a bill of over 0.95 of the cap |
| No decision rests on telemetry over 15 s old; a stale cohort gets no higher ceiling and no premium path | Recorded |
| No PoP gets more arrivals in any 10 s than it advertised, also across a change to or from its standby pop-agent | Recorded |
| An applied decision survives the loss of a minority of disks; all replicas replay alike, with no gap | Recorded |
| An acknowledged settings change is in every ledger's log, and later queries see it | Recorded |
| Viewers join with all controllers and ledgers down; a node with a wrong clock restarts once it is corrected | Recorded |
| Fresh decisions within 5 s of the last fault | Measured, with no limit |
| Replicas, tokens and money are back in use within 21 s of the last fault, or of a draining edge's exit | Elsewhere; the recording requires only a join, a raise and readiness |
| An edge sends no viewer against an override, even from an empty disk; overrides arrive in about a second, and expire | Elsewhere; the recording submits overrides, but does not check their effect |
| No raise after 5 s without the ledger; quality holds for 5.5 min; late and reset meters; the limits per PoP | Elsewhere |
| The cap covers failed requests, unsteered sessions and players that do not report; with no money, nobody is cut off | Elsewhere |
| A leader's death costs at most 3 s and under 10% more stalls; an edge's death under 10% of the bitrate; escape from a dead PoP in 20 s | Elsewhere |
| Viewers play on with every node down; a running node ignores a jump of its clock | Elsewhere |
| After SIGTERM a node hands over and exits with status 0, an edge within 17 s; a pop-agent's snapshot is restored at most once | Elsewhere; the recording's faults include no graceful stop |
| An overloaded edge sheds reports, but no join, departure or failed request | Elsewhere |
| A majority rollback halts with an alarm; restore, membership changes, power loss, damaged disks; older data opens | Elsewhere |
| A freeze needs no quorum, survives restarts and is logged; a lowered cap takes effect within seconds | Elsewhere |
| Nodes authenticate each other, and accept only the message types of the sender's role; tokens are scoped | Elsewhere |
| The gate's limits on real players | Elsewhere |
| The figures for stalls, bitrate, CPU and memory | Elsewhere, by the commands in `docs/control.md` and `docs/performance.md` |

## Method

13 processes serve packed-report players and 60 HTTP steering sessions, in 12 cohorts on 6 PoPs. The cap pays for
2,400 kbit/s per viewer in 30 s windows, and the ladder ends at 6,000. Players download at their ceiling, fill their buffer
on joining and waste a segment per move. They lose 1 reply in 30, and take 1 batch in 8 after 970 ms. Headroom jumps between 0
and 20% of the audience. A cohort's measurements are 7 s late, and then absent or 16 or 40 s late.

First all controllers and ledgers are down for a whole window while the audience nearly triples. Then two streams of faults per
role overlap with restarts of every node. Fencing and durability use the edges' own log of what they applied, since a
directive carries no sequence. All other checks use only what the clients sent and received.

Each run also alters its record in 14 ways, and requires the matching check to fail. Three bugs were planted through `go build -overlay`:

| Planted bug | Result |
|---|---|
| The wallet's limit is 100 times too high | A window at 1.64 of the cap |
| Every lease is fresh | 4,004 freshness violations |
| The admission window is 8 s | 18,853 windows over their headroom |

The first workload had no growth during the outage. Pacing alone could then have kept its spend under the cap, so the growth
was added.

## Counts

Seeds 7, 8 and 9, each with 10,000 viewers and 7 minutes of faults, before the fix of finding 6:

| What | Count | Result |
|---|---|---|
| Faults | 681, and 9 restarts of every node | No crash |
| Player requests | 7.4 million | |
| Arrivals, in windows from each millisecond | 136,307 in 9.1 million | None over; the fullest at 1.00 |
| Budget windows | 51 | At most 0.75 of the cap |
| Raises and moves to premium | 335,467 | 1 violation, among 1.03 million replies to stale cohorts |
| Applied batches and leases | 16,240 in 251 epochs | All in order, and all leases in all logs |
| Acknowledged changes, and reads | 480, and 582 | None lost or stale |
| From the last fault to fresh batches at all edges | | 0.9 to 1.5 s |

Short windows and constant faults leave much of the cap unspent, so this check finds a broken escrow but not an error of a few
percent. A [second workload](fault-simulation.md#a-bill-near-the-cap-on-real-processes) was added for that later.

## Findings

Each was reproduced before its fix.

| | Promise | Schedule | Found by | Fix |
|---|---|---|---|---|
| 1 | Settings | A ledger answered from the version before an acknowledged change. | The record | Queries and changes go to the leader, behind a committed read barrier. |
| 2 | Headroom | A PoP resends a backlog to a new pop-agent, which then grants windows that its predecessor filled. | Reading | The wait runs from now. The work on standby agents found and fixed it too. |
| 3 | Budget | Each restart of an edge in a ledger outage uses its prepaid seats again: 1.028 of the cap after 45 restarts. | Reading | It waits for its predecessor's sessions, and for siblings to have seats for them. |
| 4 | Freshness | An edge that starts an hour behind restores an expired ceiling. | Reading | A ceiling from the future counts as expired. |
| 5 | Freeze | An edge stores an order under a fast clock, misses a later freeze, returns, and unfreezes every edge. | Reading | Orders carry the sender's time. |
| 6 | Freshness | As 4 with an edge 5 s behind, which the fix of 4 could not see. | The record | An edge that has heard no peer counts every held ceiling as expired. |

The fix of 6 has a cost: a session that reports in the moment between an edge's start and its first message falls to the
lowest rung. The fix of 1 has one too: `steer settings` and `steer overrides` fail without a quorum.

Reading left four cases open. The first has since been reproduced and fixed in [budget-gaps.md](budget-gaps.md), and the others in
[report-dating.md](report-dating.md).

- Finding 3 remained if the restarted edge could not hear the siblings that adopted its sessions.
- Findings 4 and 6 remained for an offset of a few seconds if another node shared the wrong clock.
- An edge that started on an empty disk with no ledger knew no override, so its prepaid joins could go to a drained PoP.
- While the gate's permit made a session echo an older ceiling, an edge with a stale lease could go back up to that ceiling.

## Changes to the fault tests

Every change to the checker, oracle, fuzzer, planted bugs, plant, and the tests of `replica` and `ledger` was read, up to
commit `b286e90`. No check of a safety promise in the checker was loosened. These changes were less strict than what they replaced:

| Commit | Change | With the original | State |
|---|---|---|---|
| `58e633a` | Replica fault seeds 120 to 48, determinism seeds 6 to 4 | Passes | Restored |
| `6b2ac90` | The failures at a window's end no longer follow drained buffers | Within the cap, but at 0.968 for a lower limit of 0.97 | Restored as a second test, with the cap as its limit |
| `2406663` | Hazard 6 needs 2% of viewers on premium paths, not 10% | Fails at 3% | Restored; see [budget-gaps.md](budget-gaps.md) |
| `862a2a5` | Hazard 9 needs a spend of 0.75, not 0.85 | Fails at 0.79, with edge and PoP both silent | Restored; see [site-loss.md](site-loss.md) |
| `242e23f` | A leader's death may add 1e-6 to the stall ratio beyond 10% | Fails: 1.17e-6 to 1.31e-6, or 12% | The limit was about 95%. Since [replaced](leader-failover.md) by a strict test |
| `4270855` | Money in use counts the buffer reserve, with a share of 0.5 for 0.4 | Not rerun | Left; the original [fails with no money stranded](fault-simulation.md#removing-the-exceptions-from-the-liveness-checks) |
| `5f21c50` | A replica may have been ready 0.5 s before the deadline instead of at it | Not rerun | Since [tightened](fault-simulation.md#removing-the-exceptions-from-the-liveness-checks) |
| `e2934bd` | The oracle counts a waiting joiner's report as a measurement | Not rerun | Left; it is the cohort's own report |
| `3d53075` | Decision latency leaves out the shutdown | Not rerun | Left; no player is affected |

`de32ddf` replaced a test of buffer fills that could not fail; the removed test still passes. For finding 3, this check gave
the edges of `TestHazard16…` and `TestExpiredTokensAreNotSpent` an allowance, with the same assertions.

The plant's downloads, fair share, adverts, arrivals and player rules match `docs/scenarios.md`. Its one change of behavior,
`62f1b0c`, times a segment to its last byte. That is the stated rule, and it raised the static policy's stalls.

## Second check, after the last fixes

Another model that had written none of the product repeated the recording at `25576c1`, with
`-seed 41 -faults 7m -viewers 10000`. No promise was broken, and each check failed on its altered record.

| What | Count | Result |
|---|---|---|
| Faults | 234, and 3 restarts of every node | |
| Player requests | 2.47 million | |
| Arrivals, in windows from each millisecond | 46,871 in 3.0 million | None over; the fullest at 1.00 |
| Budget windows | 17 | At most 0.71 of the cap |
| Raises and moves to premium | 122,970 | On measurements of at most 10.8 s; 401,590 replies went to stale cohorts |
| Applied batches and leases | 5,405 in 104 epochs | All in order, and all leases in all logs |
| Acknowledged changes, and reads | 178, and 207 | None lost or stale |
| From the last fault to fresh batches at all edges | | 0.9 s |

It also reviewed each change made to a check after that check had failed. Nine of the planted bugs, those nearest to these
checks, were rerun and found.

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| Tokens spent on late reports | The injector was: two delays outlast the last fault. With their sum limited, the old check passes 74541 and 78099. | Yes. A planted token leak fails the same 2 of 58 other seeds with two such faults. |
| Money after a meter reset | Yes, unmetered spend cannot be refunded. | It also applied after a reset in an earlier window. **Tightened** to the current window, which passes all 1,300 seeds up to 175,335 that have a reset and a 3-minute window. A planted leak fails the same 5 of 40 seeds as with the original check. |
| 5 s more after a wrong clock on all nodes | Yes, without it 10 of 500 such seeds fail. | It also moved the 21 s limit for tokens, money and replicas. **Tightened** to fresh decisions only, which passes all 3,700 such seeds up to 101,203. It still applied if the fault ended early or restarted no node, and has since been [removed](fault-simulation.md#removing-the-exceptions-from-the-liveness-checks). |
| A leader's clock is sampled at each tick | Yes, 28333 fails again with the old sampling, at negative times. | Yes. A leader that does not wait fails the same 2 of 600 seeds, which is a thin margin for a test of 1,000. |
| A waiting joiner's report is a measurement | Yes. | Yes. Forwarding every waiting joiner again fails 5 of 10 of that bug's seeds. |
| Readiness 0.5 s before the deadline | Yes, 3227 fails again in a leadership transfer. | Weaker than needed: it excuses any unready state, not only a missing leader. Since [tightened](fault-simulation.md#removing-the-exceptions-from-the-liveness-checks) to a missing leader during a transfer. |
| The reserve for buffers counts as money in use | Yes. | Looser for short windows, as noted above. The planted leak is found at seed 17. |
| Delays end with the last fault; a dead incarnation's allowance and directives do not count | Yes, by reading. | Yes. Two planted bugs in allowances are found, at seeds 1 and 22. |
| An allowance in `TestHazard16…` and `TestExpiredTokensAreNotSpent` | Yes. Without it, the second passes even if tokens never expire. | Yes, each fails without its guard. |

The plant's resending of a refused join (`9155ba5`) **departed from the original player rule**, under which a joiner asks again only at its next
report. It has since become the option `player.load_balancer`, which is off by default. It models the shipped load balancer, `docs/scenarios.md` states it, and it favors steer when an edge is down. On
`bench/failover` with 30,000 viewers, seeds 1 to 3 have stall ratios of 3.0e-6, 9.0e-7 and 8.5e-7 with it, and 8.5e-6, 5.6e-6 and 4.1e-6
without. The figures for edge failures and rolling restarts therefore assume a balancer. The nine reference scenarios have no edge fault, and gave the same stall ratio and bitrate either way, with 10,000 viewers (`herd`: 30,000).

`docs/guarantees.md` stated only the first of the four open cases above. Two of them were exceptions to
the freshness promise under default settings.

## Third check, of the changes since `64c461b`

A third model that had written none of the product read the changes to the promises' guards, and tried a schedule of faults
for each suspicion. The check is model-run. Each finding failed its test before the fix.

| | Promise | Schedule | Result | Fix |
|---|---|---|---|---|
| 7 | Freshness | An HTTP session leaves edge 1 with a high ceiling, and edge 2 lowers it. It returns within the first hold. Edge 1 has no proof of edge 2's clock, as after a restart of edge 2 during a partition. | Edge 1 dated the state at 0, took it for a replay, and counted its own earlier ceiling as held: 1,500 kbit/s for 200. A stale lease permits that raise. | The lower of the two ceilings counts. |
| 8 | Budget, liveness | An edge's core restarts within its process, to correct a clock that was an hour fast. | The HTTP server kept its session table. Polls were rate-limited before they reached the core, and the reply held the old ceiling for 3,608 s. | A new clock identifier empties the table. |
| 9 | Headroom | A pop-agent stops gracefully. Its successor misses the snapshot, and its answers to the PoP are lost for 13 s. A second successor restores it and gets the backlog, while the first keeps running. | 200 tokens for a headroom of 100. The first has not started to grant after 14 s, but 12 s of reports let it grant later. | A backlog of over 11 s is a gap. |
| 10 | Budget | An overloaded edge with `prepaid_seats` asks for a report interval of 5 s, and restarts without a ledger, four times. | It waited only 4.25 s for its predecessor's sessions: 2,553 joins on 2,000 seats. | It waits for the longest interval and one more report. |

### Headroom violations under a starved load generator

A run whose load generator was 64 s behind had reported 2 headroom violations. Its history was not kept, so the cause was sought in
`steer up` with 300,000 viewers, a surge of joiners, and PoPs whose headroom fell to 0 for a second at a time. The player processes were
stopped for 0.3 to 0.9 s after each 3 to 12 ms of running, which put them 40 s behind.

The record was wrong. A player process read its clock, and then looked for replies. If it was descheduled in between, it took
replies that had arrived later, and dated their arrivals before the edge had spent the token. A temporary probe compared each
arrival's time with its directive's:

| | Runs | Batches dated over 250 ms before their issue | Headroom violations |
|---|---|---|---|
| Before | 3 | At least 201 | 1: 210 arrivals dated 0.1 s before the end of a window with no headroom |
| After | 9 | None, even by 5 ms | 0 |

Replies now become visible only before the clock is read, and an arrival's time is no longer rounded down to the step. The
checker is unchanged. Pauses of 3 to 21 s of the player or PoP processes produced no violation. A player process that catches up
does download faster than real time, but the highest bill of those runs was 0.94 of the cap.

### Suspicions that held no fault

| Mechanism | Tried, by reading unless stated |
|---|---|
| Pop-agent handover | Duplicated and delayed snapshots and claims, a restarted partner, a paused predecessor that sends its snapshot late, a changed standby |
| `previous_at_ms` | A pause across a restart, a handover, a change to the standby, and dropped reports |
| Clock identifiers | Delayed messages of a dead incarnation, states and packed times of the previous version |
| Shedding | A session that is always skipped, skipped failures, an empty directive that acknowledges a lost one |
| Limits per PoP | Lost and reordered acknowledgements, restarts of the edge and of its pop-agents, changed settings |
| Transfers, aggregator moves, empty Raft probes | The new leader's wait, a predecessor's telemetry times, a probe's match index |
| Stored data | Run: logs written by `64c461b` verify and replay byte for byte as with that binary. With one node of each role on the old binary and the others on the new one, all 15 start from those disks and become ready. |

### Findings from reading, reproduced later

| Promise | Schedule | Result | Fix |
|---|---|---|---|
| Budget | A steering request that reports a failed segment is shed or rate-limited. | The reply repeats the ceiling, which the browser module took as a charge of its failed bytes. | Only a reply with `X-ERRORS-CHARGED` clears them. |
| None | An edge drains while an overload has raised the report interval to 5 s. | It stopped after 2.5 s: 72 of 200 sessions were not redirected. Replies to skipped reports lacked the redirect. | It waits for the latest report time that it requested, and those replies redirect too. |
| Budget | A pop-agent resumes after a pause of 8 s, with a queued report. | It told the ledger that an edge had been silent throughout, although a replacement may have answered that edge. | It reports silences only within 1 s of a current PoP report. |

Still open, from reading only: two processes under one pop-agent's name can defeat the limits per PoP if the PoPs report to one, while the
other answers an edge that has no ledger. It matters only while a meter is missing, and the budget promise states the assumption.
No small change closes it:

| Option | Why not |
|---|---|
| The ledger distrusts a name under which it hears two incarnations | The process that answers the edge may be cut off from the ledger, as the edge is. |
| An agent answers only while it gets reports | With several PoPs, or a PoP that alternates, both processes get reports. |
| The edge declares one incarnation per pop-agent with its limits; only that one's answers and silences count | Sound, but it changes three messages. After any pop-agent restart during a ledger outage, that agent could no longer lift the limits. |

## Review of the test changes since `64c461b`

A fourth model, which had written none of the product, read every change from `64c461b` to `ddc62d4` to an existing test, the simulator,
the oracle, the fuzzer and the scenarios. The review is model-run, and no other model has checked its own changes. The checker is unchanged.

### Loosened, and now restored

| Commit | Change | With the original | State |
|---|---|---|---|
| `dfa0cd6` | An edge restart without telemetry runs in a window of an hour, not a minute, and keeps 80% of the bitrate, not 90% | Fails at 21%, also with no restart: finding 11 | 90% restored. The window's end has a test of its own. |
| `3d93e7e` | After a failed reload, the test tries the PoP token, not the one whose file is damaged | Passes | Tries both |
| `8074ce9` | Leaderships are even after 60 s and three transfers, not 20 s and two | Fails: the new rule also balances the other two hosts | Even after 20 s, and still after 60 s more |
| `599f8c6` | Half of the worst-case players' seeds have a headroom that limits their moves | Passes | Each seed runs both ways |
| `98fabe7` | The fuzzer draws 2, 3 or 5 aggregators, which changed 54 of the 115 seeds that once failed | Passes | They also run with two |

### Accepted

| Commit | Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|---|
| `64c461b` | The load balancer is an option | Yes, it departed from the player's rule. | Yes. Three tests and the fuzzer keep it on, as before; 400 seeds also pass without it. |
| `b58c891`, `c8ad2a3` | The ledger tests' players repay failed bytes | Yes, they knew that the next request would fail. | Yes, and the bill exceeds the cap without the rule. The plant's player is as before. |
| `6362897` | Hazards 6 and 9 have their first limits again | Yes | Stricter |
| `756bc55` | Four tests of echoes are replaced; packed times are drawn from their field's range | They tested a removed heuristic. | Yes, an unknown clock now dates nothing at any offset. |
| `6ebe8bd`, `280a2f4` | The oracle follows each player's ceiling and each event's date | It missed expired ceilings. | Stricter; the old condition remains. |
| `97f6fa7` | A planted bug moves from the fuzzer to a scripted test | | Yes, the planted error is smaller. |
| `64649fa`, `04a8815` | Overrides are checked, and drains have a cohort pattern | Yes, every drain was rejected. | Stricter |
| `99cbdf9` | No extra time after a common clock error; readiness excuses only a transfer | Yes | Stricter |
| `2699005`, `5b08ade`, `787026a` | The share of money in use is raised and lowered again | | Unchanged in the end |
| `cf4079b` | The oracle sees a sibling's seats when its allowance arrives | Yes, seed 1061 | Yes, the planted bug fails the same seed with either. But only 1 of 1,000 seeds found it, not 13, once the wait of finding 10 outlasted most restart periods. With slower restarts as a further fault, 6 do. |
| `e9015df` | The imbalance before the aggregators move must be 1.5, not 1.7 | It is 1.64 now. | Yes. That is the precondition; the limit of 1.3 is unchanged. |
| `8074ce9` | Leaders are placed by work, not by expected viewers | It tested the removed rule. | Yes, by the new measure |
| `350ff99`, `825c731` | Large generated layouts are shuffled and resized | | No check changed. The layout changed after a fault hurt it, so its figures hold only for deployments that are laid out alike. |
| `500aab7` | In a region of over 8 edges, each player process starts its sessions on about 8 | | The physics are unchanged. It lowers the edges' load, so larger runs are not comparable with earlier ones. |
| `2c32149` | Arrivals on real processes are dated after their reply, to the millisecond | Yes, it backdated them. | Yes. The time is closer to the true one, in either direction. |
| `3adbcef` | A guard's cost is the mean of three seeds, not one seed | | Yes, with the same limit and a fifth guard |
| `4867eda` | Two tests are removed with the feature that they tested | | |

With the `static` policy and 10,000 viewers, the ten files in `scenarios/` give the same report, byte for byte, as at `64c461b`. The QoE
bound was only refactored, and gives the same digits on two scenarios.

### The limits of 10% on stalls

Both tests fail under a gross fault: with all controllers and pop-agents killed in place of the leader, and with kills in place of graceful
stops. On synthetic pairs with a heavy tail, the rule passed a true factor of 1.1 in 6.8% of 2,000 trials, not the stated 5%. Its margin is now 2.6
standard errors, which gives 3.4%, and a test checks that. Two limits remain:

- A harm that only 1% of the seeds show is absent from the first 200 with a probability of 13%, and the test then usually passes.
- Neither runs in CI, which no longer has any limit on the stalls after a leader's death. The rolling restart assumes a load balancer.

### The seeds that once failed

Seven fixes were removed, one at a time, and the seeds of each were rerun.

| Bug | Seeds that still find it |
|---|---|
| A waiting joiner keeps its cohort fresh | 10 of the first 10 |
| A link echoes delayed headers | 3 of 4 |
| Ledgers trust their own clocks | 2 of 5 |
| An echo of any clock is accepted; allowances grow in an over-committed window; a small cohort misses a round | Each its one seed |
| A proposal follows a pending one | 0 of 1; `TestNoBatchIsProposedBehindAPendingOne` finds it |

### Findings

| | Schedule | Result | Fix |
|---|---|---|---|
| 11 | Telemetry is lost in a budget window's last minute, with no fault. | Since `756bc55`, the stale sessions fell from 3,500 to 570 kbit/s until telemetry returned. No promise was broken. | [The throttle leads the limit](report-dating.md) for them. |
| 12 | In the browser module, a segment fails, the player changes path, and a request fails there too. | The reply forgave the bytes of both paths, although the report counted only the second. | Only the current path's bytes count. The repayment now has unit tests, which found 8 of 8 planted bugs. |

## Final check, at `8383b1b`

A fifth model, which had written none of the product, repeated the recording after each of the last product commits, with
`-faults 7m -viewers 10000` and a new seed. The check is model-run. All four runs passed, none was repeated, and in each the checks
failed on all 14 altered records. Each run also restarted every node 3 times.

| Commit | Seed | Faults | Requests | Highest bill / cap | Fullest admission window | Near the cap: faults, requests, bill / cap |
|---|---|---|---|---|---|---|
| `a45a8c3` | 5273 | 211 | 2.46 million | 0.727 | 1.00 | 47, 1.22 million, 0.980 |
| `d9b360e` | 6841 | 236 | 2.48 million | 0.723 | 1.00 | 54, 1.20 million, 0.981 |
| `ca7e59b` | 7919 | 231 | 2.47 million | 0.729 | 1.00 | 54, 1.22 million, 0.980 |
| `8383b1b` | 9157 | 226 | 2.45 million | 0.643 | 1.00 | 59, 1.21 million, 0.981 |

At `8383b1b`, 130,857 raises and moves to premium rested on measurements of at most 9.8 s. All 5,707 batches and leases, in 90 epochs, were
in order, and all leases were in all logs. None of 146 acknowledged changes was lost, and none of 186 reads was stale.
Fresh batches reached all edges 0.5 s after the last fault.

### The recovery of money after a graceful stop (`f2031a3`)

The old check was wrong: it counted from a time at which the edge was still draining. Seed 70434 fails it at `91c1a64`, but has passed
it since, so that seed no longer shows the difference. With a late stop added to 500 seeds, 2 fail the old check and none the present one.
The new check is later for those runs, and finds planted leaks as often. These are the failures among 150 seeds with a late stop:

| Planted bug | Old check | New check |
|---|---|---|
| A predecessor's money never returns | 92 | 92, of which 91 are the same |
| The same, with the stop as the only fault | 82 | 81, of which 79 are the same |
| It returns 10 s late | 3 | The same 3 |

The seats counted as in use even when the ledger must already have released them. `52c2ff6` limits that to 19 s after the stop. The 1,075 seeds
up to 100,000 with a late stop of an edge pass with it, and the second row is still 81. No other model has checked that change.
The fourth model's own changes (`f84d683`, `8f0a2dc`, `b209132`) only add or tighten checks.

### Findings

| | Schedule | Result | State |
|---|---|---|---|
| 13 | An edge above its limit gives a session a hold that only its seat pays for. The session returns from a sibling with a higher ceiling and another path. | 4,500 kbit/s until 3 s after the edge's commitment. No bill over the cap was shown. Found by reading the fix of seed 84408. | Fixed in `8383b1b`, with this check's own proposal, so its review is not independent. Its test fails without it. |
| 14 | The pop-agents restart while PoP reports are lost, and then every system clock jumps by 2 or 60 s. | Since `5c31b98`, all 13 nodes restart with the wrong time; before, none did. Four simulated runs broke no promise. | Left, and stated in `docs/guarantees.md`. A node cannot tell this from the correction in seed 42796. |

## Check of the rewrite after `977fe45`

The budget, admission, the gate, the edge core, the clock rule, restores and the controller were rewritten. A sixth model, which had written
none of them, extended the recording and reviewed the tests. The check is model-run, and no other model has checked its own changes.

### What is now recorded

These promises were "Elsewhere" in the first table, or are new.

| Promise | Check |
|---|---|
| The bill is within the cap with variable bitrate, audio, overhead, pauses, a late meter, a higher price and a restore | `budget`, from the bytes that the PoPs served |
| The bill so far plus all grants that players hold is within the cap, in this window and the next | `commitments`, once a second |
| Arrivals are within an offer's number and bitrate, from its effective time until it expires, and within a declared headroom | `arrivals`, from each session's downloads |
| That covers every arrival at a gate, and elsewhere the directed ones, pushes and modules' resumptions | The same |
| A gate serves no rendition and no bytes above a limit, and refuses nobody who plays on, also with no edge | `gates` |
| No reply or push raises a stale cohort's ceiling, or takes it to a premium path | `freshness` |
| An edge that has an override sends nobody against it, and issues no ceiling above it | `overrides` |
| After SIGTERM a node exits with status 0 within 17 s | `stops` |
| A restore loses only the leases since its backup and reuses no sequence; viewers join within 60 s | `durability`, `fencing`, `restore` |
| An overloaded edge keeps all promises, admits viewers and renews grants | `overload` |
| In an hourly window, the loss of one edge costs under 5% of the bitrate, and that of all at most a rung for 2 min | `bitrate` |

Still only elsewhere: nginx and the Worker, real players, gates without substitution, several channels, tabs, two processes under one name,
freezes, meters over 20 s late, and the end of an hourly window.

The clients follow the documents. Three things that they need were in none when they were written, and were read from the code: the CMCD key of
a resumption, the stream map's fields, and `budget.media_url_lifetime`. A module here also starts with a fuller bucket than the shipped one.

Each run applies the alterations of its checks, out of 30. Four bugs were planted in the binary:

| Planted bug | Result |
|---|---|
| A gate asks for no admission | Windows with up to 28 times their headroom |
| A resumption needs no token | 5.4 times the headroom, and 12 moves against an override |
| A restored ledger believes its backup's spend | A bill of 1.031 of the cap |
| An edge ignores its allowance | 1.31 of the cap, with 60 s windows. With a cap of 3,200 kbit/s a viewer it was 0.965 and not found, so that test's cap is 2,400. |

### Findings

No bill or commitment of the unmodified product exceeded a cap.

| | Schedule | Result | State |
|---|---|---|---|
| 15 | Most modules pause for 13 s during a drain. They take moves, and reach their new PoP together at the end. | 1.40 of the headroom, at a PoP with no gate | Fixed in the module: an unused move lapses in a pause. A stock player there cannot be held to that. |
| 16 | Edges are killed, with 30 s windows. | Nobody joined in the 4 min after the last fault, at a tenth of the cap. | Idle floors last at most two windows. The first join now follows after 30 s, 19 s behind gates, and 79 s beside an ungated provider with a late meter. |
| 17 | Players report a constant throughput, and a few fail over unasked. | 5 of 6 healthy PoPs counted as failing, and 40% of viewers went to premium paths. | Fixed in `5a11888`. The clients here now vary their throughput. |
| 18 | Edges are killed in a window of 4 min. | The unchanged test of a bill near the cap gets 0.77 to 0.85, for 0.98 before. With edges only paused and cut off, it gets 0.949. | Open when this was written: a killed edge keeps its allowance. See [budget-grants.md](budget-grants.md). |
| 19 | After a rolling restart with no balancer, one edge has 97% of the sessions. It is killed during a run of large segments. | The pacer lowers its target by 27%, and the mean ceiling falls by 23% for 20 s. | Fixed by this check, so not independently reviewed: the pacer holds its target and correction while the bids show a sudden decline. The worst 10 s then keep 1.00, for 0.77 and 0.81. |
| 20 | A session has just joined or risen when all edges die. | About 1% of the grants have no full reduced step, and lose more than a rung. | Left. The check permits 3%. |

The new workloads changed after their first runs had failed on service, not on a promise:

| First | Why it failed | Now |
|---|---|---|
| Sessions of 150 s that end silently | No real player can say that it leaves, so departed sessions' grants took most of the cap: bills of 0.32 to 0.59. | Sessions of 10 min, and less premium headroom |
| Random faults with 60 s windows | Killed edges' allowances kept joiners out for 150 s after the last fault, over the test's timeout. | 30 s windows, as in the first workload |
| 60% players without the module beside an ungated provider | Their floors alone cost most of the cap, and 30% waited before any fault. | 40%, and a higher cap |
| A bill of at least 0.85 | The half-time gets 0.70, and the restore 0.86. | 0.6 and 0.75 |
| Edges restart 50 s after the last join | Pacing had overshot to 1.55 times its steady bitrate, and was still falling. | After 160 s |

### Changes to the fault tests

With `static` and 5,000 viewers, the release's ten scenarios give the same `series.csv`, byte for byte. The ideal player differs only in
following a grant's reduced step. The checker only gained checks.

These are less strict, and the product at `50c6586` or shortly before fails the original:

| Test | Change | With the original | State |
|---|---|---|---|
| `TestPeeringIsToldFromTheLastMile` | 50% errors, not 20% | Failed | Restored, with a fix of the planner |
| The oracles of overrides and premium moves | Did not see pushes, polls or the session API, by which most moves are now made | Passes 500 seeds | Restored |
| A dead edge beside a dead PoP | Bitrate falls under 40%, not 15%; spend 0.8, not 0.89 | 32% to 34%, and 0.82 | Open, as finding 18 |
| Hazard 9, edge and PoP unreachable | Spend 0.75, not 0.85 | 0.83 | The same |
| A dead edge is refunded beside an unused PoP | The PoP must be retired; no counter reset | 0.57, as its author measured | The same |
| An edge on an empty disk learns overrides | `cap_ratio: 3` | Nobody joins in one variant | The same |
| The oracle of money in use | Dead incarnations' allowances count as used, and the planted bug for that is gone | 38 of 200 seeds fail | The same |
| Six ledger tests of a 5 min window | Spend 0.95 to 0.967, not 0.97 or 0.98 | 0.959 to 0.969 | Open: the buckets' tokens are a reserve |
| A lowered cap is in force | After 8 s, not 4 or 5 s | Fails | Open |
| `mpc` has half the stalls of both baselines | One incident in the field world, not three in the ideal one | At `83a3dc1`, fails for the outage and for peering | Open |

These were accepted:

| Change | Why it is as strict |
|---|---|
| Tests of the limits per PoP, permits, repaid failures, shed polls, the capacity market, standby viewers and probes are deleted | Their mechanisms are. The bound on an unreachable edge and the floors beyond the cap keep a test each. |
| The oracle compares grants with an edge's commitment, not directives with its allowance | It covers all steps and paused players. It does not itself compare the commitment with the allowance, and leaves out a session after a push. |
| With no node, the bitrate falls one rung, not to the lowest | That is the new promise, and the test has both bounds. |
| The worst-case budget test has a third variant | The first two keep their players and limits. |
| Liveness is checked later after a restore, with offers, and with a long period | Those plans are new. The seeds that once failed run with ideal PoPs. |
| The oracles accept an override that later settings lifted, and a push that the player never took | The edge was right in both. |
| An edge may answer with no ceiling for an unknown clock, or with the reduced step for an adopted grant | Neither is a raise. |
| The planted bug that extends directives beyond the allowance has a second edit | It only makes the planted fault whole; no oracle changed. The single edit was not rerun. |
| Version 1 of the packed format is tested on its own fields | Version 2 has a test of all. |
| The gate's tests expect a lower rendition or a delay, not a refusal | That is its new behavior. The limit on arrivals is unchanged. |
| The freshness oracle asks the plant which directive a player took | The ideal world is judged as before. |
| A cohort with no module is due a fresh decision only after a usable estimate or log line | Narrower, but only for players that the release lacked. |

### The last runs

The long command of `docs/testing.md` ran at `2f948f7` in 8.3 min, with 653 faults, and broke no promise. It failed on findings 18 and 19.

The default run at `eded028` had a load average of 240 on 32 cores, and the recording process stalled for up to 2 s at a time. It was not repeated.

| Failure | What is known |
|---|---|
| A gated PoP had 26 arrivals for a headroom of 25, in the windows that start within 65 ms | An arrival is dated when the test reads the gate's reply. The window's first three were read just after a stall of 1.7 s, so the record is probably wrong. That is not proven, and the check is unchanged. The remedy is to date replies in a process of their own. |
| The restore billed 0.595, and the half-time 0.53 | The stalled players downloaded less than their ceilings permitted. Earlier runs gave 0.86 and 0.70. |
| The packed workload billed 0.877 | Finding 18 |
| Tripled commitments stayed under the cap | That alteration was too weak, and was replaced. The new one has not been run. |

The lower limits of the packed and the half-time bills are unchanged, in subtests named `TargetSpend`.

## Check of the released money and the module's fallbacks

A seventh model, which had written none of the code, reviewed the changes after `f5af45f`. The check is model-run. It wrote the fix of
finding 21 and the oracle of finding 23 itself.

### What is now recorded

`TestPartitionedEdgesNearTheCap` cuts a running edge off from the ledger, twice, across a window's end. A load balancer keeps a third of
its sessions there, moves the others, and sends a few to any edge each time. Meanwhile the audience triples, the pop-agents lose each other,
and the gates' media root stalls for 3.5 s. Between the partitions, a half-time ends while all edges are paused.

In all field workloads, modules now take `X-FALLBACKS`, and other players count at their costliest listed pathway.

| Workload | Highest share of a cap spent or granted |
|---|---|
| First attempt: a third of the sessions alternate between edges, 150 prepaid floors | 0.63. Each edge kept a floor for each such session, so joiners waited far below the cap. |
| Modules whose floors exceed the cap, one session in 19 alternates, 3 prepaid floors | 0.89, twice |
| The same, with a ledger that releases each adoption twice | 1.02, and the test fails |
| All kinds of player, one gated provider, a late meter | 0.53. It tests the other promises, and only a gross error of the budget. |

At first a module here failed over after one failed poll. The death of one edge then sent 227 of about 390 to the floor, and the bitrate
check failed with 0.47. The shipped module needs 2 s of a failing request, so the client now waits for a second poll. The check then gave 0.96.

A session that passes through a cut-off edge releases money which that edge never had. In the ledger's model, 120 random schedules of such
passes with three edges broke no bound. By reading, the edge keeps those charges and lowers its own sessions.

A planted ledger that also releases the rest of an unreachable edge's lasting limit passes the ledger's tests and 1,000 fuzz seeds.

### Findings

| | Schedule | Result | State |
|---|---|---|---|
| 21 | An edge pushes a cut to a gate, telemetry goes stale, and the player polls a peer with its old state. | The gate's ceiling rose from 365 to 2,000 kbit/s. | Fixed: such a grant has `ForbidsRaise`. No oracle sees a gate's ceiling. |
| 22 | Half of the modules start together, every 3 or 7 s, at PoPs without a gate. | 1.38 and 1.50 of the headroom. Independent delays of up to 3 s gave 1.00. | Fixed in `5c9e8c8`: a module is admitted when it starts. |
| 23 | Planted: a cut-off edge reuses the money of adopted sessions. | 1,000 fuzz seeds passed, because the oracle assumed that it does not. One model test failed. | The oracle checks it, and 4 of 150 seeds fail. Its first form also counted idle sessions' reduced steps, and wrongly failed 3 of 4,000. |
| 24 | A player uses an ungated pathway that is in its manifest but not in its list. | No money is reserved until its next poll. Found by reading; `f5af45f` reserved it. | Open, and stated in `docs/guarantees.md`. |
| 25 | A polling player that steps down each second, as the released module does, gets no reply for 12 s while its cohort is stale. | The edge assumes the reduced step, and raised 4 sessions by one rung on measurements 16 to 26 s old (`634d8fe`, `-seed 11`). | Fixed for paths without a gate. Behind a gate, such a player can still rise to the step that the gate permits. |
| 26 | A module of a stale cohort reconnects three times in succession. The edge takes it for another tab, and drops its grant. | Without a grant or a bitrate, it counted as holding the top rung. One or two modules rose on telemetry 17 to 29 s old, in 2 of 6 runs with `-seed 11` and one long run. | Such a module now counts as holding the lowest rung. The cause is inferred from one session's record, and only a unit test shows the fix. |

### Changes to the tests

| Change | Verdict |
|---|---|
| The freshness oracle judges the raises that players take | As strict |
| The decision deadline counts from a late first measurement | Up to 1 s looser, and covers more cohorts. Accepted: seed 303779 leaves 1.1 s for a period of 1 s. |
| The token oracle exempts overdue adverts and refused moves | Accepted, since no agent may grant then. It hides that a refused move is retried at the cost of a token each time. |
| The oracle of money in use subtracts dead edges' allowances | Stricter than before, and looser than the release. It would not notice that no adoption is released; model tests do. |
| The prepaid oracle exempts a first use | Accepted, since those floors are now always reserved |
| A node's loss is compared for 20 s, not 30 s | Restored. Its steady audience stays, and a small changing one had fallen to 0.69. |
| Lost offers are compared at half the ramp limit | Restored beside it, with 24 seeds. Three give 1.32, and 60 others 1.04. |
| A lowered cap is in force after 6 s | Still looser than the release's 4 s |
| Simulated modules resume without an edge | Only unit tests had shown that. A browser test now does. |

## Review of three test changes

A model that had written none of them compared each with the test that it replaced.

| Commit | Change | Verdict |
|---|---|---|
| `09c95915` | The growth test takes each base version from the previous change | As strict. Version 5 stood for the completed removal of `controller-1`. The test now requires that directly, by the absence of `removal_pending`, which the status derives from the same settings without a delay. It no longer counts versions, whose number depends on when the shards finish moving. |
| `582c8292` | Statuses are delivered during the removal of dead former hosts | Stricter. All assertions stay, and a premature completion of a removal can now reach the ledgers. |
| `ccc1574f` | Seed 19470 is an expected failure again | The plan and the oracle are unchanged, and any other violation still fails the test. It records a regression, which the default of `reload_kbps` caused; it is no fix. |
| `a4bc0d08` | A stale cohort's joiner may get a premium PoP while overrides exclude all standard ones | Too lenient: an override that the cluster had refused excused it too. An override now counts only if it was acknowledged, or is in a ledger's log. `StaleJoinerGetsAPremiumPathAfterARefusedOverride` alters a record in that way. |

## The record check of 45f64ed7

An independent harness ran real processes under load, with restores, wrong clocks, pools and real gates, on idle cores. Its negative control billed 146% of the cap, and was detected.

| Check | Violations / cases |
|---|---|
| The bill, and committed spend | 0 / 49 windows, some partial; 0 / 1,463 |
| Headroom: by count, by bitrate, and at real gates | 0 / 19,335; 0 / 8,078; 0 / 110 |
| Replay and the audit log | 0 / 29,428 |
| A raise on stale telemetry, or without the ledger | 0 / 9,261; 0 / 4,497 |
| **A cut by several rungs on stale telemetry** | **4 / 6,645,** all under a tight cap with windows of 3 minutes (`grant-without-a-reduced-step`). It was 28 / 11,402 at 44b76510, with other seeds. |

Clients cannot see an edge's applied sequence, so fencing was checked only through the audit logs and the decisions that the API shows.
