# Overload

## Problem

Ten times the report rate had no valid result at 4 million viewers. On 16 machines, latency was 4,364 ms at p99, 0.7% of viewer time
stalled, and the load generator fell 3.8 s behind. The scenario also tested little: it changed the configured interval, so every player
slowed down on request, and the flood never ended.

## Reproduction

On 32 idle cores the old edge passed (p99 1,839 ms), but with 2,673 logged refusals, edges of twice the usual size and a generator of 9 GiB.
Confining everything to 6 cores starved the generator under the old and the new edge alike, and showed nothing. Pinning the 8 edges to 3 or 4
cores, like the slow one-core machines, gave the original symptoms. The generator's lag was an effect: it holds a second of reports for an edge
that does not answer, and spent its time in allocation and garbage collection.

The edge had these faults. They were found by reading the code and the logs, and fixed together, so only their joint gain is measured.

1. **Its only defense against a fast player was a 503 for the whole batch.** Those players changed to a sibling that was as busy, so most
   sessions existed on two edges, and which sessions got a directive was chance.
2. **The regulator was slow.** A saturated core shows a load of only 1.43, and a saturated one-core process 1.18. At one step a second, a
   tenfold stretch took 7 to 14 s.
3. **Every player got the same delay**, so players that were slowed down together kept reporting in waves.
4. **The dispatcher and the sweep kept the configured interval.** Beyond four times that, an event stood for one configured interval, so the
   planner saw a fraction of the audience. Beyond twice that, sessions counted as silent.
5. **A refusal left the body unread**, which closes the connection.
6. **A process that is denied processor time looked idle.** After the first four fixes, an edge that got about 0.07 cores on a busy machine did
   not notice its overload for 27 s. The wait of queued batches now counts as load. That run was not repeated; no such edge can serve 500,000 viewers.

## Which reports to skip

| Option | Outcome |
|---|---|
| Skip at random | Not built: the gaps of a session are unbounded. |
| Skip if the session's last report is recent | Not built: it needs the look-up, and sessions that were served together stay together. |
| Skip if the echoed ceiling is young | Not built: holds are short at a window's end and absent in shadow mode, so shedding would stop there. |
| Give each session a due time per interval, and skip unless one has passed since the echoed reply (kept) | No state and no look-up. A lost reply leaves the echo old, so the next report is handled. |

The phase survives a change of the interval, or else each step of the regulator would give every session another chance. The skipped report gets
an ordinary directive without a ceiling, so clients need no change. A report of failed requests is never skipped, because it is an increment that
the wallet must charge.

## Result

Idle 32-core machine, 55 s, three alternating runs of f5cb419 and 16455b7, with the two floods side by side on separate cores. No violation.

| Flood | Edge | Latency p99, ms | Stalled time | kbit/s | Control plane, MiB | Generator's lag, ms | Generator, MiB |
|---|---|---|---|---|---|---|---|
| Ignores the edge for 35 s | Before | 2,775, 3,501, 3,532 | 0.0009% to 0.0058% | 2,787 to 2,904 | 5,352 to 5,415 | 5,082, 494, 1,418 | 10,810 to 14,235 |
| | After | 1,340, 1,318, 1,313 | at most 0.0001% | 4,311 to 4,318 | 3,309 to 3,382 | 16 | 2,953 to 2,965 |
| Slows down; 8 edges on 4 cores | Before | 2,711, 2,928, 2,311 | 0.004% to 0.034% | 3,783, 4,325, 4,292 | 4,464 to 4,600 | 5,905, 574, 1,145 | 12,356 to 20,747 |
| | After | 1,378, 1,344, 1,326 | at most 0.0002% | 4,092 to 4,114 | 4,168 to 4,398 | 15 to 28 | 6,281 to 6,479 |

The first flood now causes no refusal. The second still causes about 400 logged ones, against 4,300 to 8,600, and its bitrate is 5% below the old
edge's two better runs. A guess, not traced: it starts at time 0, when no report echoes a reply and none can be skipped, and the sessions that
change edge then are paid for twice. The run on real machines was not repeated.

The committed scenarios then ran three times; `docs/performance.md` has the figures. Three of the six runs were invalid. Two fell in a round
in which the machine waited 685 CPU-seconds for its host. The third was `report-flood` with a lag of 1.8 s, whose cause was not traced.

## The controllers' peak

Five controllers peaked at 2,682 MiB in all, against 500, and the refill of empty disks was blamed. That was wrong. With 1 million viewers and
5 replicas, one run each on a busy machine:

| Fault | Largest controller, MiB |
|---|---|
| Two empty disks after 200 s | 107 |
| Two empty disks after 220 s with a period of 100 ms, which is the log of 37 minutes | 173, against 135 before the fault |
| All killed and restarted, in an incident that changes most leases | 172 |
| Two paused for 20 s in that incident | 505, 486 and 557 in three runs |
| The same, with empty probes (kept) | 148 in the 15 s after the pause; 197 at the end of the run, when `raft.log` was rewritten |

A refill holds at most eight segments, whatever the log's length. But a leader that does not know a follower's match index answers each heartbeat
response with a probe, which carried up to 512 KiB of backlog. A resumed follower answers all queued heartbeats at once, so it received each
shard's backlog about 20 times. My first test of this passed without the fix, because its network delivered the first probe; the real transport drops
what has waited 2 s. A probe of more than two entries is now sent empty, which costs a lagging follower one round trip.

## The generator's growth

The soak's generator grew from 4.2 to 10.4 GiB. That was not reproduced. In 70 simulated minutes with 300,000 viewers, the plant's live heap grew from
55 to 79 MiB, mostly in the timer wheels, whose arrays all grow to the largest bucket of an incident. On real processes, with the soak's incidents and
turnover compressed to 5 minutes, a process's live heap went from 87 to 102 MB. The wheels now release oversized arrays, after which the first run grew from 58 to 71 MiB.
