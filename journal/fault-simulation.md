# Fault simulation

## Problem

The protocols had been checked on paper and in single-role tests. The promises are about whole clusters under
overlapping faults, and a failure is only useful if it can be replayed. A seed also has to be cheap enough to run 100,000.

## The engine

| Question | Options | Choice |
|---|---|---|
| Scheduling | One event queue with exact times is serial. Quanta of 5 ms, with no message faster than one quantum, make the nodes of a quantum independent. | Quanta. Outputs are merged in deployment order, so 1 and 8 workers give identical histories. |
| Disk | Pebble's crashable `MemFS` copies a whole file at every sync, and draws its crash image while iterating a map. Read in its source, not measured. | Our own in-memory `vfs.FS`: constant-time sync, seeded torn tails, a power loss at the nth sync. |
| A resumed process | At first it read its whole backlog and then flushed. A woken leader then always learned of its successor before it published, so the stale batch that fencing exists for would never have been sent. | It flushes after each queued message. |
| Audit times | They are on the leader's clock, which may be 250 ms off, and fencing has a margin of 100 ms. | The simulator records each leader's clock error and converts them. |

Ten minutes of 100,000 viewers took 47 to 64 s on 8 cores. The sum over all quanta of the slowest node's CPU time, for
120 s of `herd`, shows why, and what more nodes gain:

| Nodes | CPU of all nodes | Critical path |
|---|---|---|
| 4 edges, 3 controllers, 2 aggregators | 17.3 s | 5.3 s |
| 8 controllers and 8 aggregators | 19.8 s | 4.0 s |
| 8 edges as well | 19.9 s | 3.1 s |

`steer sim` spreads controllers, aggregators and pop-agents, and leaves the edges, whose number affects the results. On
`budget-partition` the bitrate went from 3,577 to 3,574 kbit/s. Overlapping the roles in time would gain little: planning
comes in one burst a second.

Before the planner existed, a seed cost 0.12 CPU-s: half in Raft, and a tenth in parsing settings. With it, 0.2 CPU-s.

## What the checks can see

The first generator, with the checker and an oracle for freshness and fencing, found 15 of 17 planted bugs within 1,000
seeds, and four of those only after seed 500. Each change below was made for one weak spot. The figures are the first seed
that reported the bug.

| Planted bug | Before | Change | After |
|---|---|---|---|
| Silence of an edge is a refund | not found | The oracle sums the bill and the allowances that edges hold | 2 |
| A new leader does not wait | not found | A fault that delays a role's links to some edges and then deposes the leader | 4 |
| No nonce check | 893 | The same | 50 |
| Batches in arrival order | 504 | The same | 41 |
| Directives outlast the allowance | 47, and not found after later changes to the product | The oracle sums each edge's recent directives against its allowance | 16 |
| A vote from a wiped disk | 755 | A fault that commits with a bare quorum and then erases one of its disks | 52 |

Adding a fault type redraws every seed's faults, so these are single samples, not rates.

The budget row was the surprise. With the escrow broken, the bill still stayed under the cap, because pacing follows the
meters. The same happened to the demonstration with 50 shards: without allowances and confirmations the bill was 95% of
the cap, and 98.6% with a growing audience, since the planner raises nothing without a current price. It overran only
when it also kept its last price.

Short windows are mostly reserves, so one seed in 16 now puts its faults at the end of a 3-minute window. Two of the bugs
below were first found by such seeds.

## Bugs in the product

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 7 and 32 others of the first 400 | Freshness: a cohort with no measurements for 15 s was upgraded. The checker saw nothing, because the timestamps were recent. | The edge forwarded every waiting joiner as demand, and the aggregator counted it as the cohort's own report. | A waiting joiner is forwarded only with a fresh measurement. |
| 83 | Freshness: a hold dropped from 4,715 to 1,935 kbit/s. | With slow disks, the leader proposed again after 2 s. The second record's holds repeated leases that the first then replaced. | No proposal behind a pending one. Within a term, a leader's entry is never lost, so the timeout had no purpose. |
| 5401 | Budget: the granted floors were 5% above the cap. | Sessions that bounced between two edges held a seat at each, and an edge cannot refuse one. The ledger took those seats as already reserved, and granted them. | No allowance grows in a window that is over-committed. |
| 596, 655, 785, 9243, 12930 | No allowance for up to an hour. | A quorum of ledgers restarted with their clocks ahead, and committed a round in the future. The first liveness check missed most of these, because old allowances last for minutes. | A round needs a pop-agent whose PoPs agree with its clock, or an edge if the last round is under 10 s old. |
| 508, 867, 1946, 1950 | Links stayed dead after the clock was corrected. | With latency, an offset near 250 ms is proven neither within nor beyond the limit. The node saw no reason to restart, and slewed at 0.5 ms/s. | A node restarts if its system clock would restore more links than it loses. |
| 19 and 7 others | After a clock error on all nodes, no tokens 21 s after the correction. | A pop-agent waited 10 s before it doubted its clock. | It restarts as soon as the PoPs agree with its system clock. |
| 2649, 3201, 3478, 5857 | A healed link stayed unusable until its last delayed message had arrived. | A node echoed the header that arrived last, which gave its peer a loose bound. | It echoes the one that was sent last. |
| 14462, 17301 | Recovery from several clock offsets took 5.5 s. | Two nodes were each within 250 ms of the majority, and not of each other. They found out only when one became leader, and then both restarted. | A node restarts once its system clock is within 125 ms of more peers than its steady clock is. |
| 1255 of a generator limited to clock faults, kills and delays | A group with a leader committed nothing for 10 s after the last fault. | A follower's delayed messages carried its old generation. Each one, and each current one after it, made the leader discard all acknowledgements. | A replica drops an overtaken message of another generation. |
| 3491 | A fresh decision took 5.6 s. | An aggregator refused summaries for 2 s after a region's first event, even if it had been running for long. | It waits only after its own start. |
| 56362 | After a clock error on all nodes, the aggregators restarted 5 s after the pop-agents. | Only edges and leaders exchanged messages with pop-agents. Other nodes learned of the error from their peers' restarts, one role after another. | A node whose two clocks disagree probes three pop-agents, and decides at each tick instead of twice a second. |
| 95904 | An edge kept an offset of 370 ms for 32 s after its correction, and restarted during the recovery. | The pop-agents had a similar offset, and outranked all other peers. But their PoPs confirm their clocks only to within 1 s. | Pop-agents prevent a restart only for a difference of over 1 s. |
| 81701 | A small cohort had no fresh decision for over 5 s after an edge's clock was corrected. | The edge had kept the sessions of a restarted sibling, as any isolated edge does. Their next reports echoed its wrong clock, so each needed two reports to be dated. Deciding at each tick only moved the failure to another cohort. | An isolated edge that is proven out of step with most peers, among them a sibling, redirects every session. |
| 26369, 64838 | A restarted node's link stayed unusable while its predecessor's delayed messages arrived. | Each one replaced the successor's offset bounds and the header to echo. Asking for an immediate echo fixed 64838; the longer delays of 26369 were found next, and the fix below covers both. | Another incarnation replaces the known one only if its header echoes a later local time. Otherwise it gets a probe, which only a live one answers. |
| 75201 | Freshness: a decision rested on measurements that were 18 s old. | Every node restarted with its clock 15.5 s ahead, and again once it was corrected. Players still echoed the fast clock's timestamps, which made measurements from 6.6 s look like 22.1 s. The edge checked only that the measurement was not in the future. | An echo that was ever in the future dates nothing. A measurement from before its echo counts only if this edge can have issued that echo. |
| 50293 | A pop-agent with an offset of 69 ms restarted 11 s after the last fault, so no edge had tokens 10 s later. | With 35 to 55 ms of latency, the bounds of that offset only rarely reached 125 ms, the limit of the rule for 14462. | That rule restarts a pop-agent only for a difference of 125 ms or more, where jitter cannot change the result. |
| 84408 | Budget: a restarted edge issued ceilings that cost 1.18 times its allowance. | Adoptions had taken it above the allowance, where only a ceiling that its seat pays for gets a new hold. A session that moved from a premium path got 2,000 kbit/s that way, for less than its premium seat. The echo then lowered the seat to the standard price, and the ceiling kept its hold. | Such a ceiling is at most the seat's bitrate. Withholding the hold is no option, because an adopted session has no earlier one from this edge. |
| A scripted test | With no controller, 21% of a region stalled when a PoP died, and recovery took 51 s. | Premium paths are barred without fresh leases, the standard ones were full, and only the planner made room. | The region's sessions step down one rung while any is stranded: 16 s, of which 14 s are the adverts' notice. |

One more was found by reading, while fixing the ledger's clock: a shard renewed leases whose telemetry was in the future.

The fix for 75201 leaves a gap: a fast clock's echo that is already in the past when an edge first sees it, in a report
that then also was delayed. Ignoring every echo of another edge would close it, but costs one report interval of telemetry
after each restart and failover, out of the 5 s that recovery may take. That option was not measured.
[report-dating.md](report-dating.md) has the mechanism that later closed the gap.

## Mistakes in the checks

Each of these failed seeds without a bug in the product.

- The oracle did not count a waiting joiner's empty buffer as a measurement (159). It does now; a report with no
  measurement still does not count.
- The check that money returns ignored the reserve for buffers, which is 40% of a 20 s window (20 of 2,000 seeds). It now
  counts the reserve, and its threshold rose from 40% to 50%. A planted leak still fails it.
- Player reports that a fault had delayed by 20 s kept arriving after the fault's end, and used tokens (973).
- Two such faults add their delays, so reports sent at 20 s still arrived at 61 s, the time of the check for stranded tokens
  (74541, 78099). The tokens were spent, not stranded: 97 and 652 of them went to first join requests, which have no
  timestamp, and the headroom promise requires a token for each. The check now subtracts these tokens from the free
  headroom, as it does arrivals; its threshold and its time are unchanged. Refusing moves to reports that a later one had
  overtaken was tried and dropped. It left 53 and 397, since an edge cannot recognize a session that left or uses a sibling.
- The readiness check sampled one instant, which fell in a planned leadership transfer (3227).
- The oracle credited a restarted edge with its predecessor's allowance if no ledger was up to hear its request (3587).
- The sum of an edge's directives read its predecessor's on the new incarnation's clock (822 and four others).
- The simulator sampled a leader's clock error when it sent a summary request. A leader that never reached an aggregator
  had no sample, so its audit times stayed 398 s early and failed the fencing check (28333). The clock is now sampled at
  each tick of a leader. The check itself is unchanged.
- In a 3-minute window, the check that money returns expected the cap's mean rate in the rest of the current window
  (37576, 82459). Both seeds reset the meters near a restart of the whole cluster. The bytes before a reset are on no
  counter and the edges' charges were lost, so the ledger has to keep the allowances as spent: it had counted 52% and 58% of the cap
  after 44 and 65 s. After a meter reset, the check now looks at the next window, with the same threshold, as it does for all
  windows of up to a minute. Runs without a reset are checked as before.
- When every node has started with the same wrong clock, the pop-agents restart first and the rest follow, which cannot
  fit in 5 s. A plan with that fault got 5 s more. That was a wrong guess: the check was right, and the
  [product could be faster](#removing-the-exceptions-from-the-liveness-checks).
- The oracle discarded a reply that was exactly 1 s late, because the cluster is one quantum ahead of the players, who took it. The
  next renewal then looked like a raise (2546).
- The check of prepaid seats compared a sibling's sessions with its allowance only at its requests, so it missed an allowance that had seated them
  200 ms before (1061).

## Removing the exceptions from the liveness checks

| Check | Was | Is | What failed |
|---|---|---|---|
| Fresh decisions after a wrong clock on all nodes | 10 s | 5 s | 10 of 400 such seeds |
| Readiness | Any unready state was excused if the replica had been ready 0.5 s earlier | Only a missing leader, within 250 ms of a transfer order in that group | Nothing |

The check of money in use stays at 50% with the buffer reserve. Its original form, 40% without the reserve, was tried again and failed 4 of
1,000 seeds, among them 485 with nothing but an override, which strands no money. The reserve grows with an allowance's first second, which is its
highest, so no limit with the reserve implies one without it. A limit of 56% passed about 20,000 seeds, but only just in 13820; the next lowest had 62%.

After a common clock error, the pop-agents restarted at once, and the other nodes learned of it from the new pop-agents: two restarts
in series, and then two reports per player. These options were considered:

| Option | Result |
|---|---|
| Re-anchor the clock without exiting | Not built. Every deadline in every core would have to be discarded, which is what a restart does. |
| Restart whenever no pop-agent vouches for the steady clock | Not built. A wrong time server during an outage of the pop-agents would restart the whole cluster into the wrong time. |
| The pop-agent announces its step and exits 250 ms later; a node probes at once when its system clock steps | 0 of 800 such seeds fail. Kept. The two parts were not measured separately. |

One announcement was not enough: a link that had just healed dropped it before it had proven its offset (26369). It is now repeated at each
tick.

The new fault with one wrong clock on several roles found a lasting outage within 500 seeds (312, 403). A majority that included the
pop-agents had started 659 or 824 ms ahead. After the correction, the PoPs' timestamps were plausible on both clocks, most peers agreed with the
wrong one, and slewing stops at 250 ms. So nobody restarted, and the one ledger with the right clock stayed cut off; the other two needed it to
recover. A pop-agent now prefers the clock that is closer to its PoPs, by each one's lowest lag of the last 2 to 4 s, if the two differ by 125 ms or more.
0 of 500 such seeds fail, with offsets from 100 ms. The cost: if the PoPs' reports always lag, a wrong backward step of less than twice that lag
restarts the pop-agent. The first version used the lag closest to 0 among all PoPs, so that one PoP's wrong clock could not decide. On a slow
clock that is the lag of the oldest report of a backlog, which delayed the restart by 3 s (4609). The PoPs now vote.

Aggregators that were 173 ms ahead kept that clock while controllers that were 380 ms ahead needed it, and restarted after them (5349).
Pop-agents now outrank other peers for the rule of 125 ms too.

With the restart 1.1 s after the correction, the players' second reports start at 3.1 s, and a small cohort that missed the round at 3.9 s got its
decision at 5.02 s (23368). A leader that starts without telemetry now plans twice per period for its first 3 s of issuing.

## Late restarts after a small clock error

In seed 29728, most nodes kept an offset of 115 ms. Slewing brought it into the range in which the rule of 125 ms gained one peer and lost
none, so they restarted one after another 12 to 15 s after the correction, and the dead edges' tokens were still reserved at 21 s. The rule
compared bounds that include latency with a fixed limit, so jitter or slewing could change its result at any time.

A temporary generator restarted random subsets of the nodes with offsets of 60 to 300 ms, and corrected all at once. Each row is 1,500 plans.

| Offsets per plan | Rule | Plans with an exit over 3 s after the correction | Failed |
|---|---|---|---|
| 1 or 2 | As it was, from 62 ms | 104 | 4 |
| | Only within 1 s of a step of the system clock | 4 | 2 |
| | From 125 ms. Kept, since it needs no state. | 8 | 1 |
| 2 or 3 | Also: a node over 125 ms off restarts if the pop-agents are within 125 ms of its system clock, by the midpoint of their bounds | 4 | 2 |
| | Also: a node follows an announcement by the sender's measured offset, instead of assuming the same error | 4 | 0 |

The second change covers a majority that is 210 ms off while the pop-agents are 100 ms off, which had cut off the other nodes for 12 s. The remaining late exits
are of two nodes with opposite errors under 125 ms, whose link becomes unusable with 40 ms of latency.

In seed 42796, no PoP report arrived, so the pop-agents kept a wrong clock after its correction. The aggregators sent their probes and restarted before the answers, on the
evidence of one controller, which cut them off until the others restarted 1 s after the last fault. A node now waits up to 250 ms for a pop-agent's answer.
The seed failed again after other changes, since the wrong clock had also halted a shard. A pop-agent that has heard no PoP since its start now follows its system clock. That is too late
if the correction and the PoPs' return coincide: the edges then restart up to 1 s after both, and a small cohort can miss the 5 s.

Of 4,000 short plans with one shared clock error among random faults, 2 failed because a planned leadership transfer began 4.1 s after the correction, just as the
restarted edges' telemetry returned. A shard now keeps its leader during a gap in its telemetry, up to a minute, and for 5 s after it. A pause of 5 s from each
start and end of a gap fixed only one of the two: the other transfer began just before the leader saw the end.

## Other late recoveries

| Seed | Cause | Fix |
|---|---|---|
| 8286 | Both edges restarted, and a small cohort's first dated report just missed a round of a leader that had not changed. | A leader also plans twice per period for 3 s after a gap in its telemetry. |
| 81400 | Ledgers whose clocks were 6.9 s ahead committed rounds without a pop-agent. After the correction they waited for that time, and only then began the 15 s for which restarted edges keep their predecessors' seats. | A round that no pop-agent confirms must follow the last within 4.5 s, not 10 s. The cost: without any pop-agent, a longer outage of the ledger stops renewals until one returns. Counting the 15 s from the edge's start would avoid that, but changes a bound on spend, and was not built. |
| 70434 | An edge got SIGTERM 2.5 s before the last fault ended, and was down until 4 s after it. Its seats took 56% of the next window until 21.5 s. | The check was wrong to treat the fault as ended. At 21 s it counts those seats as in use, and it runs again without them 21 s after the edge's last request. |

With such a stop added to each of 1,500 seeds, 12 failed the old check. Denying a stopping edge the 35% of extra seats left 7, and was dropped, since that edge
still admits joiners. Releasing the seats sooner would weaken the cap. None of 2,500 fails the new check.

## The margin of the planted bugs

Any change of timing reshuffles the seeds, so a bug that 3 of 1,000 seeds find is missed after one change in 20. The rates were measured
by running each until its tenth finding. Six were near or under 1%:

| Planted bug | Before, per 1,000 seeds | Aimed fault | After |
|---|---|---|---|
| A new leader does not wait | 3 (2 of 600) | Deliver the deposed leader's batch as its nonce expires | 6 |
| | 6 | Also keep the successor's batches behind it; the edge had rejected it by its epoch | 27 |
| No nonce check | 13 | The same, 1 to 4 s after the expiry | 42 |
| Batches in arrival order | 9 | Delay every second batch until its nonce almost expires | 50 |
| A missing meter reading is zero | 3 | No readings from any PoP for 26 s or more | 17 |
| Expired tokens are a refund | 3 | In a surge, lose an edge's token requests for 3 s at a time | 29 |
| Prepaid seats are used unless a sibling objects | 4 | Also restart the isolated siblings, which then have only prepaid seats | 13 |

The next lowest are a vote from a wiped disk (18) and silence as a refund (22).

## A bill near the cap on real processes

`test/promises` billed at most 0.75 of the cap, because the reserves at a window's end are about 7 s of spend and its windows last 30 s.

| Workload | Bill |
|---|---|
| 170 s window, faults in every role, and no controllers and ledgers for the last 12 s | 0.933, 0.934, 0.941, 0.954 |
| Without that outage, in which the allowances halve the spend rate | 0.958 |
| 240 s window; controller and aggregator faults until its end | 0.973, 0.974 |
| The same, with a ledger that counts 95% of the metered cost | 1.008 |

Pacing keeps the bill under the cap by itself, so this finds errors in metering and prices, and not a small one in the wallet alone. The oracle's
sum of allowances covers that.

On a busy machine the test then failed its lower limit of 0.95. The throttle, which had just changed, was the wrong suspect: the ledger's log
showed that 1.8 to 5.4% of the cap was counted as spent before any viewer played. An edge's charges replaced its liability only from about 3 s after its
first grant, an idle edge's allowance is several times the cap's mean rate, and a PoP's first reading made those estimates final. Every
run lost some of that money. One whose first round preceded the test's lowering of the cap lost the most.

| Ledger | Spend without viewers in the ledger's test, ten phases | Bill in ten concurrent runs, most on one shared core each |
|---|---|---|
| Before | 2.2% of the cap | 0.929, 0.930, 0.933, and 0.963 to 0.972 |
| Only the liability from before the first grant stands for what the charges omit | 0.06%; up to 0.7% with late requests | |
| The last second's estimates are not made final either | 0.06% | 0.975 to 0.983 |

None of the twenty runs broke a promise.

## Campaigns

| Commit | Seeds | Failed |
|---|---|---|
| cc0f01a | 40,001 to 100,000 | 7 |
| Between it and 25576c1 | 1 to 40,000, and about 21,000 runs of the seeds with two or more clock steps | 5 more |
| 25576c1 | 1 to 100,000 | 0 |
| 62cc79f | 1 to 100,100 | 1 (84408) |
| d9b360e | 1 to 100,080 | 0 |
| 8383b1b | 1 to 100,000 | 0 |

The review of the fix for 84408 found a second path that no seed had reached. A session kept a hold that only its seat had paid for, when it
returned from a sibling with a higher ceiling, and so held that ceiling 3 s beyond the edge's commitment. Such a hold now ends with the commitment.

About a tenth of the seeds have two or more clock steps, and most failures were among them, so they are the ones to run first.

## Limits

New fault types have their own random streams, so a seed keeps its faults. It still loses its exact schedule when the product's timing
changes, so the list of failed seeds is weak protection. So all but four of the bugs above (seeds 19, 3491, 14462 and 50293) also have a scripted test.

## 100,000 seeds with field players and PoPs

The first campaign after the field conditions joined the fuzzer found these faults, among others. `failedPlans` has the seeds.

| Fault | Fix |
|---|---|
| A pop-agent with a fast clock used a raised offer before it was in force on the PoP's clock. | The previous limit also lasts for the report's lag. |
| A successor applied offers that had arrived before its snapshot, and that it had not acknowledged. | It treats them as lost. |
| After a pause, an agent answered a gate before it had deleted its idle sessions. | The check looks at the session's age. |
| A lagging replica and one on a foreign directory together refuted the only complete log. | A refuting quorum is all conflicting, or all recovered. |
| An edge on a trial's directory had the current settings version, without its override. | It takes no tokens from an agent whose settings were made later. |
| A poll was dated by the TTL of a gate's renewal, which its player had not seen. | A renewal sets no due time in the future. |

Three oracles were wrong. The freshness oracle assumed that players take pushes on closed sockets and directives past their deadline; it now asks the plant.
The override oracle confused two processes under one name. The liveness oracle expected a decision for a cohort of a few standard players that had all just
changed their path, and so had no usable estimate. Leaving out only directed moves explained almost none of those seeds.

## The next 100,000

Eighteen failures were not about money. One was a fault of the product.

| Seeds | Cause | Change |
|---|---|---|
| 30102 | A report that merged a log line of 3.9 s with a fresh estimate had the older time, and aggregators dropped it. | Such an event has the newer time, and none of the values that may be old. Dropping the line would have taken it from the dispatcher too. |
| 5949, 76275 | The simulator delayed a reply but not a later push on the same socket. The module discards that reply by its sequence. | The simulated module does too. |
| 41279 | A simulated module took a push after it had left that edge. | Leaving closes the socket. |
| 3634 | A gate held directed sessions for 30 s, and the simulated PoP had counted them when they were directed. | They count again when admitted, which makes the headroom check stricter. |
| 21167, 41326, 57564 | Standard players refused moves to a PoP that they had banned, and each reply had needed a token. | The oracle counts those tokens as used. |
| 12731, 48544, 67778, 76521 | The agent's newest periodic advert was too old throughout the oracle's 2 s sample. The next may say 0, so no agent may grant. | The oracle expects no tokens then. |
| 13881, 19470, 48560, 51682, 53506, 81480 | After a pause or a clock correction, a small cohort's first polls echoed no usable time. Its next came after 4.5 s or more. | A cohort gets the 5 s, or one period and 1 s from its first datable measurement. Late cohorts were often exempt before. Keeping the 5 s for a measurement at 3.9 s failed seed 303779: one period alone is 1 s. |

The first guess for the three freshness seeds, a report to one edge that crosses a cut from another, cannot happen: the module uses one connection at a time.
The oracle's own model of each player's ceiling had now been wrong three times, so it is gone. The plant reports each raise that a player takes.
The `replay` lines of four seeds were examples of violations that a restore explains, and are no longer printed.

The next run of 100,000 seeds had three failures that were not about money.

| Seed | Cause | Change |
|---|---|---|
| 90547 | A socket's report crossed a cut in the reply to the previous one, and regained a higher ceiling with no fresh telemetry. | The guard for pushed cuts now covers every cut. |
| 27117 | The edge took each refused move for a failover back, and charged it to the headroom of the PoP that the player had never left. | An unconfirmed move changes no path. |
| 47204 | After two lost offers, a low one stayed in force for longer than the oracle assumed. | The oracle counts it until the next. |

Seeds 330336 and 331057 failed once modules limited themselves to the floor after a failover with no edge. The next reply returned them to their unexpired grant, which
the oracle took for a raise. It compares grants with grants again, as it did before the plant reported the raises.

Four later seeds had one cause in the product and three in its tests:

| Seed | Cause | Fix |
|---|---|---|
| 79779 | A reply without a new grant repeated the old one. A module counts its steps from each request, so a faster request restored an ended ceiling for 200 ms. | The edge ends the steps of a repeated grant that have at most 2 s left. Omitting the grant would be exact, but every reply to a module has `X-GRANT`. |
| 11258 | A simulated gate dropped the arrival limit of a player that left and returned. A real gate never learns of the departure. | The limit is kept for each path. |
| 26056 | A simulated module failed over unasked, and took the reply in flight for a move back. The real one aborts that poll. | So does the simulated one. |
| 71085 | The oracle expected an echo of a reply while both edges awaited their restart after an exit on a foreign directory. | It waits for the restart after any exit, as it did after a clock reset. |

## The hazards

Each hazard is an order of events that would break a promise without one guard. `TestHazardNN...` plays it.

| Hazards | Promise | Events |
|---|---|---|
| 1, 2 | Fencing | 1: a deposed leader's batch arrives late, under clock skew. 2: an old batch reaches an edge after its restart. |
| 3 | Liveness | A leader writes timestamps from a clock that is far in the future. |
| 4, 5, 10 | Budget | 4: players keep costly directives after their edge's allowance fell. 5: a holder tries to spend past, unused allowance. 10: allowances arrive out of order. |
| 6, 7, 8 | Budget | 6: floored sessions move to the premium tier. 7: a paused edge resumes after its sessions were adopted. 8: retries waste billed bytes. |
| 9 | Budget | Meter readings have a gap over a window's end, or restart from zero. |
| 11, 12 | Quality | 11: no PoP of a provider reports its meter. 12: one edge takes over the sessions of a dead one. |
| 13, 14, 15 | Freshness | 13: reports wait in a queue during a pause. 14: a lease goes stale before its moves are complete. 15: a cohort stops reporting while similar ones improve. |
| 16, 17, 18 | Headroom | 16: a lost reply is repeated. 17: token messages are duplicated, or a pop-agent misses reports. 18: an advert of 0 precedes a higher one. |
| 19 | Liveness | Joiners reach an edge that can obtain no tokens. |
| 20, 21 | Liveness | 20: a majority restarts at once. 21: a follower's log is shorter than it has acknowledged. |
| 22, 23 | Durability | 22: a replica loses an entry whose acknowledgement is still counted. 23: one empty replica is the witness of another. |
| 24, 25 | Durability; for 25, all | 24: every disk is erased, one after another. 25: all disks are rolled back together. |
| 26, 27, 28 | Budget | 26: a paused player resumes after the meters showed it gone. 27: an edge without the ledger extends a floor reservation. 28: a player that only its manifest limits resumes much later. |
| 29, 30 | Budget | 29: two tabs use one grant. 30: a player downloads the largest segments while the meter is late. |
| 31 | Durability | A replica starts on a directory of another deployment, with a higher term. |
| 32 | Budget | The ledger is restored from a backup that was made before the audience came. |
