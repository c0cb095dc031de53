# Where the time goes at full size

## The question

Do 4 million direct viewers survive the loss of a site during the herd incident, and which phase is furthest from its limit? One machine of 32 cores holds about 100,000.
It cannot show the fan-in of 380 edges at one ledger, or 1.2 million reconnections at once. Rehearsals at 400,000 found the smallest cluster that can.

## The run

`scenarios/machines/direct-herd.yaml`: 4 million viewers, 8,000 cohorts and 140 PoPs for 300 s. The largest PoP lost 85% of its capacity at 120 s, and one site of three was cut off from 150 s on.
255 virtual machines had 1,474 AMD EPYC cores: 129 ran 381 edges, 24 the other roles, 100 ran 500 player processes, and 2 the PoPs. Their traffic goes through tunnels on their own cores, and their speeds differ by a factor of 2.
The build was a merge of e0070d03 and 33193b13 with the budget by expiring credit, at 842e9c13.

**The run failed**, because the generator lagged by 6.4 s. The checker found no violation, no reply was invalid, and no node crashed, but so late a generator does not show that the promises hold.
The ledger's leader was not in the lost site, so its failover was not tested. The collapse of the [earlier run](connections.md#four-million) did not recur.

| Goal | 400,000, last rehearsal | 4 million |
|---|---|---|
| Generator's lag under 1 s | 0.8 s | **6.4 s** |
| 99% reconnect within 15 s | 14.6 s from the last reply | **26 s** from the cut; 90% within 15 s |
| Bitrate within 5% of the simulation's | 99.1%; worst 6 s after the cut 94.9% | 96.7%; worst 6 s 90.2% |
| At most twice its 172 ppm of stalls | 245 | **2,058** |
| Refused joins; the simulation has none | 0.8% | 3.1% |
| Decision latency: p99, max | 1.3, 3.3 s | 1.3, 3.5 s |

The simulation has 400,000 viewers, no loss of a site, and a slightly earlier budget (1aeb5a6c).

## The table

From the launch to the merged result, the phases took 377 s. The least is 345 s: a start delay of 30, the scenario's 300, 6 to stop and 9 to merge. A live event cannot end early, so its limit is in cores.

The shares are of all cores of the reachable machines, from a phase's start to its 90% mark, by `/proc` once a second. *Computing* is steer's user time. *Sending* is its kernel time plus
all time outside steer. In a profile of one edge's machine, the latter was the tunnel and the network driver, and about half of the former was the scheduler. *Host* is the wait for a physical core.

| Phase | Limit, and how it is counted | 50%, 90%, last machine | Requests: p50, p99 | Computing, sending, disk, host, idle % | Idle because | Why the last were last |
|---|---|---|---|---|---|---|
| Start, until the nodes have settings (153 machines) | 0.6 s: not counted, but the fastest start of any run | 3.5, 3.6, 3.8 s | | 5, 7, 0.1, 8, 80 | All wait for the ledger's first election, at 3.0 s | Slower machines: the last four waited 46 to 65% for their host |
| Connect 3.6 million players (100) | 1.0 s: 218 µs a handshake on 774 cores | 20, 20, 21 s | Not recorded | 17, 22, 0, 15, 47 | The generator paces them over 20 s | A slower machine: 46% for its host |
| Steady play, 60 to 120 s | 36 cores of edges: the kernel's 9 µs for a module's second, and 13 for a standard player's | No end. The edges took 145 cores, their tunnels 178, and the other roles 10 | Reply 19, 1,778 ms; push 63, 2,786; join or CDN call 16, 716 | 12, 29, 0, 11, 48 | No message is due | On the 70 machines that were not yet congested, replies took 18, 405 ms |
| Move 254,000 viewers, until 90% of a machine's have left the PoP (100) | 2.5 s: a report interval, a round trip and a switch. The edges need 0.1 s, at 40 µs a move | 5, 6, 7 s | Reply 20, 956 ms; push 44, 892 | 13, 30, 0, 12, 46 | Waiting for reports of slow downloads: 1% had left after 2 s, and 29% after 3 s | A fault: the last three were congested, and lagged over 1 s |
| Reconnect 1.2 million, until 99% of a machine's have a reply (100) | 9 s: 8 s of the players' timeouts, and 0.9 s for 2 million handshakes on 516 cores | 19, 29 s, never: 94 had finished after 40 s | Reply 30, 5,330 ms; push 255, 4,767; outage 9.7, 34 s | 20, 33, 0, 10, 37 | Waiting for timeouts: the number that had noticed the loss peaked after 9 s | A fault: all six were congested before the cut |
| Stop (255) | 6 s: replicas outlive the edges by that much | 6.0, 6.0, 7.4 s | | 3, 19, 0, 7, 70, in the first 4 s | That delay | Not examined |
| Merge, on one machine | 9.4 s: its 75 core-seconds on 8 cores | 23 s, of which 4 to fetch and unpack 1.8 GB | | 32 user, 8 kernel; the rest was not sampled | | |

The costs of a handshake, a move and the kernel are from earlier profiles, on a machine without tunnels. Latencies include up to 5 ms in the generator, and leave out requests that failed.
No role's disks were busy for over 6% of the time. The busiest ledger, controller, aggregator and pop-agent took 0.4 to 0.6 cores.

## What stands in the way

1. **Machines of players whose link stays congested.** At any time about 12 of the 100 had thousands of players without a connection, 30 of them at some time before the cut. It began with the burst of time 0.
   Those 30 waited 22% for their host in that burst, and the others 10%; their work was the same. A machine that drops packets makes its players time out, and their handshakes keep it dropping packets. Real viewers share
   no such link. The 30 stalled for 5,979 ppm, and the other 70 for 359.
2. **Edges that were probably at their limit of connections.** After the cut, 94 of the 254 remaining edges kept resetting new connections, most of them in regions with over 15,000 viewers for each edge. An edge accepts 17,952 under a limit of
   20,000 files, and the fullest machines had three times that. `countDirectEdges` leaves no room for the generators' shared connections, or for those that a congested generator has abandoned. We did not separate the two,
   and did not record the edges' own counters.
3. **Packets.** Sending takes 2.4 times the cores of computing, and the tunnels alone more than the edges. Trouble began near 200,000 TCP segments a second on a machine, tunnel included. Fewer messages should
   help more than cheaper ones. The edges' processes are at 4 times their limit.
4. **The players' timeouts.** Even the best machine needed 13 s to reconnect, and most of that is the time to notice the loss.

The next run needs at most 30,000 viewers on a machine of players, about a quarter more edges, and the edges' metrics.

## All runs

| Viewers | Viewers for each machine of players, and its cores | Generator | Lag | Outcome |
|---|---|---|---|---|
| 400,000 | 80,000; 8 | The loop yields to handshakes | 92 s | One machine never recovered from the cut, and ran out of ports. 4,001 ppm stalled. The old budget. |
| 400,000 | 32,000; 3 | The loop only sleeps | 4.2 s | The handshakes saturated the cores for 5 s. 284 ppm. |
| 400,000 | 40,000; 6 | One handshake computes at a time; 8,000 viewers a process | 0.8 s | **Passed.** All ten machines reconnected in 13 to 15 s. |
| 4 million | 40,000; 6 | The same | 2 s or more | Stopped after a minute: 20 machines were congested from time 0. |
| 4 million | 40,000; 6 | At most 192 dials at once (33193b13) | 6.4 s | The run above. |

The bound on dials was a mistake, made without a rehearsal. It left 12 machines congested instead of 20. But after the cut every machine's dials waited over 1 s for it, probably behind those to dead or full edges.
That alone fails the run, and it lengthened the reconnections above. We removed it. The rehearsals' ten machines were too few to show a fault that hits one in five to eight.

`go doc ./internal/lab/loadtest` has the commands.

## The second attempt: the question

Do 4 million direct viewers pass once no machine of players has over 24,000 of them, and the edges have room for the generators' shared connections? And do 25 million, a tenth of them direct, with 2 million
joins a minute? One machine holds a fortieth of the first. The least cluster at that density has about 345 machines and 1,900 cores. A rehearsal at a tenth of both audiences, on a tenth of the machines, comes first.

## The second attempt: the runs

All had five ledgers and five replicas of each shard. The cut came at 152 to 156 s. The large runs shared one cluster of 1,974 cores: 162 machines with three edges each, 24 for the other roles, 8 for the PoPs, 170 for the players, and one to merge.
Their build was 362f4151 before its rebase onto cad5f4bc. The rehearsals had a tenth of that, with four regions.

| Run | Lag | Stalls, ppm; simulated | kbit/s; simulated | Refused joins | Reconnection: median, p99 | Replies, pushes at p99 | Cores: edges, others |
|---|---|---|---|---|---|---|---|
| 400,000 direct | 0.26 s | 143; 111 | 3,615; 3,653 | 0.4% | 8.4, 12.3 s | 124, 553 ms | 11, 3 |
| 4 million direct | 2.6 s | 187; 100 | 3,719; 3,788 | 1.0% | 8.4, 14.8 s | 2,269, 2,318 ms | 156, 15 |
| 2.5 million, 90% packed | 16 s | 543; 119 | 3,584; 3,629 | 18% | 8.3, 14.3 s | 95, 370 ms | 15, 3 |
| 25 million, 90% packed | 112 s | 1,165; 106 | 3,323; 3,757 | 1.4% | 8.4, 14.4 s | 463, 920 ms | 242, 24 |

**4 million.** Machines of 23,500 viewers did not congest, at about 96,000 segments a second. The ledger's leader was in the lost site, and was replaced. Every goal was met but the lag. The worst lag of each of the 20 machines
that passed 1 s was in the record of second 0, which includes the 20 s in which 3.6 million players connect; it was a handshake's wait in the 15 that we read. From second 10 on, the worst was 573 ms, during the reconnections. We did not change the limit or
repeat the run. A longer phase of connecting is the next thing to try.

| Phase | 50%, 90%, last machine | Replies: p50, p99 | Pushes: p50, p99 | Edges' machines: computing, sending, host, idle % |
|---|---|---|---|---|
| Steady play | | 14, 133 ms | 41, 356 ms | 11, 30, 10, 49 |
| Move the herd | 6, 6, 6 s | 14, 89 ms | 28, 196 ms | 12, 31, 9, 49 |
| Reconnect 1.3 million | 16, 16, 18 s after the order to cut, which takes seconds to reach so many machines | 24, 4,043 ms | 201, 3,085 ms | 22, 40, 9, 29 |
| The last minute | | 18, 345 ms | 43, 3,370 ms | 16, 38, 8, 38 |

Some connections were still reset after the cut, between 180 and 210 s. We did not find which edges did that.

**The mixed rehearsal** showed two faults of the generator. Its packed players had no load balancer's health checks, so a third of the joins went to a lost edge first. And 100,000 of them overloaded a process.
We fixed the first, halved the second, and did not rehearse again, which was a mistake.

**25 million** failed. 149 of the 170 machines lagged over 1 s, the worst being packed processes of the largest region. Each sends a request to each of about 135 edges in every step, so the rehearsal, with 24, could not show its cost.
The machines with the busiest pop-agents were 93% busy, and 12 PoPs were unhealthy before the incident; the eight that we saw have self-run gates. Those gates ask a pop-agent about each arrival, in one HTTP request each, which is the probable limit of
the product at 2 million joins a minute. A ledger shared such a machine, and its group had two unforced elections. `steer status`, `explain` and `spend` took 0.7, 0.4 and 0.3 s.

The checker found **one viewer that arrived at alpha-r05-3 between 79 and 87 s, in three windows for which it had offered no headroom.** No pop-agent took over at that time. Our guess was that a late generator stretches the
simulated delay of a directive. But on one machine, with the player processes stopped until they lagged 22 and 37 s, no violation appeared. We had not kept the run's history, so the cause is unknown.

## Cost on one machine

`steer bench --scenario scenarios/bench/direct.yaml`, alternating, on a quiet machine of 32 AMD EPYC cores. No work on the edges' cost was done, because known wrong answers came first, and the goal of half is missed.

| Commit | Control plane's cores | MiB | Replies, p99 ms | Pushes, p99 ms |
|---|---|---|---|---|
| c799ea53 | 2.39, 2.66, 2.51 | 1,647 | 15, 14, 15 | 177, 64, 177 |
| 342401e9 | 2.51, 2.50, 2.51 | 1,775 | 19, 19, 19, with up to 5 ms in the new generator | 58, 61, 73 |

At f541d14, over a veth pair and with the kernel's reception, the same audience took 3.5 to 3.8 cores: 3.5 with only modules, 3.8 with only standard players, and 2.1 with only passive ones. A WebSocket report cost an edge 18 to 23 µs, and a poll 30 to 33 µs.

## The third attempt: the question

Do 4 million direct viewers pass under a generator that is as hard as real clients, with the ledger's leader in the lost site? The second attempt left two things unexplained, which one machine does not show:
why an edge costs twice as much on many machines, and which edges reset connections after the cut. A small cluster with 200,000 viewers gives a profile for the first. Rehearsals at 400,000 check the build, and the full size has the edges' metrics.

## The third attempt: the generator

It now ships every log line, subscribes with the gate's code, and connects as the module does. `steer bench --scenario scenarios/bench/direct.yaml`, alternating, on a quiet machine of 32 AMD EPYC cores:

| Nodes | Clients | Cores | Of those, edges | Stalls, ppm | Replies, p99 ms |
|---|---|---|---|---|---|
| 5a9f0395 | Its own generator | 2.50, 2.36, 2.48 | 1.98, 1.88, 1.97 | 148, 74, 118 | 19 |
| 5a9f0395 | As hard as its real module, reporter and gates | 3.84, 4.16, 4.03 | 3.33, 3.61, 3.50 | 167, 160, 161 | 25 to 27 |
| 014c36c6 | As hard as its real ones | 2.62, 2.74, 2.48 | 2.00, 2.09, 1.89 | 95, 122, 99 | 31 to 33 |

The medians' ratio is 0.65 under real clients. The two generators have the same audience and lines, but each has its own version's protocols, since the new reporter and gate cannot drive old nodes. Against the old generator's 2.48 it is 1.06,
so **the goal of 1.68 cores is missed by 0.94.** The edges take 20 µs for a viewer's second, of which the kernel needs about 10 without logs and gates.

| Change | Its gain by itself |
|---|---|
| [Each log line to one edge](log-routing.md) | 24% of the edges' cores, at 30,000 viewers |
| [A TTL of 4 s for steady standard players](fewer-messages.md) | 6% of the edges' cores, 8% of the segments |
| Two samples in one message of a module | A further 4% and 6% |
| [Fewer wake-ups](edge-wakeups.md) | 6 to 18% of an edge |
| Grants only to subscribed gates | 51 gates add 9 to 16% to the edges, not 33 to 39%. Nothing in the benchmark. |
| One Go processor for the other roles: not kept | 0.10 of their 0.35 cores at 10,000 viewers, in one run. They take a tenth of the cores at full size, and a ledger there needs a second one. |

## The third attempt: the runs

All had five ledgers and five replicas. The ledger's leader was in the lost site, and was replaced. Each ran once. The simulation, of 400,000 viewers, stalled for 104 ppm with 20 regions and 121 with two. One of 4 million had not ended after 8 minutes.

| Run | Build | Lag | Stalls, ppm | kbit/s; simulated | Refused | Reconnection: median, p99 | Cores: edges, others | What it showed |
|---|---|---|---|---|---|---|---|---|
| 200,000; 20 edges | 8df19cb2 | 0.3 s | 159 | 3,289; 3,304 | 0.50% | 8.4, 14.3 s | 5.2, 1.3 | The old generator. 26 µs a viewer's second. |
| 400,000; 477 edges on 24 machines | f63a58fe | 0.8 s | 182 | 3,717 | 2.6% | 8.7, 16.0 s | 57, 15 | An edge's fixed cost saturated the machines. [Streams to dead peers](bugs/unreachable-peers-cost-cpu.md). |
| 400,000; 45 edges | d5c3fd84 | 0.3 s | 132 | 3,493; 3,546 | 0.39% | 8.0, 14.5 s | 14, 2.7 | 25,000 modules dropped healthy sockets when a stretched TTL ended. Fixed. |
| 400,000; 48 edges | 62cad011 | 0.4 s | 130 | 3,499; 3,546 | 0.38% | 8.2, 12.0 s | 14, 2.9 | **Passed,** as the one before. In both, the balancer closed silent connections after 3 s. |
| 4 million; 477 edges | e9d2463c, without that timeout | **39 s** | **348** | 3,702; 3,780 | **1.07%** | 8.6, **79 s** | 155, 17 | Starved generators. **One viewer above a headroom.** |
| 4 million; 420 edges | c1c12665 | **6.7 s** | **408** | 3,592; 3,780 | **1.19%** | 8.5, **19 s** | 160, 18 | Full edges and a starved pop-agent. **Two headrooms exceeded.** |

**The first run of 4 million** had 443 machines and 1,958 cores. Their hosts withheld 16% of the processor time, and over 45% on one machine in twenty. 40 of the 170 machines of players lagged over 1 s, 28 of them worst in the first 15 s,
when each process of the largest region opened hundreds of connections for its backend and gates. The other 130 stalled for 141 ppm, refused about 0.6% and reconnected in 13.3 s at p99. No edge shed a connection.
The checker also found nine audit logs with a missing record. We had healed the cut 3 s before the replicas stopped, so the lost site's were still fetching their history; the second run healed later, and had none.

**The second** opened those connections before time 0. We measured 480 machines of 4 cores for 16 s, gave the best to the players, the worst of the rest to the edges of the site to be cut, and left out 28. The hosts then withheld 5%.
20 of the 216 machines of players still lagged over 1 s, 17 of them in the first 16 s. Three mistakes were ours:

- **420 edges, in place of the 477 that `countDirectEdges` gives,** to pay for more machines of players. We had probably underestimated the shared connections. After the cut 44 edges were full, 40 of them in the largest region. They shed 4,800 connections a second, and refused 2,300.
- **Seven pop-agents on a machine.** One was saturated, and [viewers moved twice as often](bugs/starved-agent-moves-viewers.md).
- **The build was cut a minute before the generator's fix of [the single arrivals](bugs/generator-resumes-with-its-token.md),** so the run does not test that.

The budget for machines was then used up. The table is of the second run. Shares are of the reachable edges' machines, up to the phase's 90% mark, and are defined as above.

| Phase | Limit | 50%, 90%, last machine | Replies: p50, p99 | Computing, sending, disk, host, idle % | Why the last were last |
|---|---|---|---|---|---|
| Start | 0.6 s | 2.9, 3.1, 3.2 s | | 6, 11, 0.1, 5, 78 | Slower machines, and the first election |
| Connect 3.6 million | 0.9 s: 218 µs each on 840 cores | 52, 52, 53 s | | 11, 21, 0, 6, 62 | The generator paces them |
| Steady play | 36 cores of edges, as above | The edges took 157 cores, and their tunnels 230 | 23, 194 ms | 13, 34, 0, 5, 48 | |
| Move the herd | 2.5 s | 7, 7, 9 s | 23, 162 ms | 13, 34, 0, 5, 48 | Not examined; the last four were neither slow nor lagging |
| Reconnect 1.2 million | 9 s for a module, 13 for a steady standard player | 17, 18, 19 s | 34, 4,120 ms | 23, 46, 0, 10, 21 | Full edges, and the slowest machines had 4 to 8% idle |

## What stood in the way after the third attempt

1. **Many small edges.** A limit of 20,000 files needs 477 edges of 8,400 viewers. With 840 viewers, one took 0.08 core in a region of 9 and 0.15 in a region of 126, where each sends its health to all others twice a second. That is about a third of its
   0.32 cores at full size. The edges take 39 µs for a viewer's second there, which is 4.3 times the kernel's limit, against 20 µs on one machine. Higher limits of files and pools would avoid it, and neither was run.
2. **The generator's own fan-out.** Each of the largest region's 180 processes is a gate of three PoPs, a backend and a balancer for each of its edges. So an edge has 540 gate streams in place of 51, which were 21% of one profile.
   A session's first grant at an edge goes to all of them: after the cut, the edges wrote 3.1 million grants a second, for 0.3 million signed.
3. **The first seconds.** All 4 million viewers send their first message within 2 s, and every edge adopts them. Most lags were there. A real audience arrives over minutes.
4. **The tunnels** take more cores than the edges.
5. **Joins at a dead edge.** A balancer needs 2.5 s to notice it, which alone refuses 0.35% of this run's joins, against a goal of 0.5%.

The next run needs the default number of edges, a core for each pop-agent of a large region, and the fixes of the generator and of [the agent's lost answers](bugs/headroom-at-a-starved-agent.md).

## The fourth attempt: the question

Why do the generators of the largest region lag in the first seconds and after the cut, and which joins are refused? The announcements that a generator receives grow with its region, so one machine does not show that.
The smallest cluster that does has that region alone: 1.06 million viewers and 126 edges. The full size then checks the headroom after the fixes of the pop-agent.

## The fourth attempt: the runs

Each ran once, with five ledgers, five replicas and the ledger's leader in the lost site.

**The largest region alone** ran for 135 s on 132 machines, at 14ff0d4a, with three of its player processes on each machine. At full size a machine has at most one. Three slow machines of 60 collapsed at time 0 and never recovered, so the run failed with a lag of 16 s.
Its profiles were the answer. Gates' streams took 32% of a generator at time 0, and 28% of an edge; 17% of an edge after the cut. [That is fixed](bugs/adopted-sessions-flood-gates.md), in three changes that we did not time apart. Each process also checks the health of each edge
with a connection a second, 180 times what one balancer would. Half of the 830 refused joins went to a lost edge in the 3 s before the balancers noticed, and the rest fell into the reconnections.

**4 million** ran at 9a7011af on 489 machines with 1,960 cores: 477 edges at two to a machine, 216 machines of players, and four pop-agents to a machine. The players got the machines that had been fastest in a test of 16 s, and the sites drew theirs at random from the rest.

| | All 216 machines of players | The 208 that lagged under 1 s | Goal |
|---|---|---|---|
| Violations | None | | None |
| Generator's lag | **208 s** | 0.93 s | 1 s |
| Stalls, ppm | **281** | 128 | 208, twice the earlier simulation's |
| kbit/s | 3,713 | | 3,591, or 95% of its 3,780 |
| Reconnection: median, p99 | 8.5, **46 s** | 8.5, 14.6 s | 15 s |
| Refused joins | **1.01%** | About **0.7%** | 0.5% |
| Moves an hour | 9.9 | | The simulation has 10 |

**The run failed.** The hosts withheld 16% of the edges' processor time. They took 57 to 90% from the machine that lagged by 208 s, and over half at some time from three more of the eight. The test of 16 s did not predict that: those four had been among the best.
The other four lagged by 1 to 16 s with at most a third withheld. So late a generator does not show that the promises hold, but neither of the exceeded headrooms nor the doubled moves came back.

Of the 4,018 refused joins, about 1,320 went to a lost edge right after the cut, which alone is 0.33% of all joins. Most others were timeouts, and about 700 got 429. We did not trace the 429s. The refusals would have failed the run without the late machines too.

| Phase | Limit | 50%, 90%, last machine | Replies: p50, p99 | Computing, sending, disk, host, idle % | Why the last were last |
|---|---|---|---|---|---|
| Start | 0.6 s | 2.5, 2.6, 3.4 s | | 7, 13, 0.1, 11, 69 | Hosts withheld half of their time |
| Connect 3.6 million | 0.9 s | 59, 59, 60 s | | 9, 19, 0, 17, 56 | The generator paces them |
| Steady play | 36 cores of edges | The edges took 165 cores over the whole run | 23, 458 ms | 11, 28, 0, 16, 45 | |
| Move the herd | 2.5 s | 6, 8, 9 s | 27, 549 ms | 12, 30, 0, 18, 40 | Not examined; one of the last four was starved |
| Reconnect 1.2 million | 9 s for a module, 13 for a steady standard player | 15, 16 s, never | 28, 1,461 ms | 20, 38, 0, 12, 30 | Two machines that were already late |

During the reconnections the edges wrote 0.86 million grants a second, against 3.1 million before, and replies took 1.5 s at p99, against 4.1 s. The two runs had other machines and numbers of edges.

## What stands in the way now

1. **One starved machine of 216 fails a run.** It needs machines with reserved cores. We did not repeat the run, since we had no fix for that.
2. **Joins at a lost edge take two thirds of the goal for refusals.** The generator counts a join whose request failed as refused, although the example backend would ask another edge within the viewer's request. Changing that would make the check more lenient.
3. **The edges' cost** is unchanged, at 41 µs for a viewer's second, or 4.6 times the kernel's limit. The third attempt's reasons hold.
