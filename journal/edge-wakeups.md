# The fixed cost of an edge

## Problem

At 4 million viewers an edge has about 8,000, and took 39 µs per viewer-second, against 20 with 17,000 on one machine. At 7d1eee87 an edge took 26 µs with 8,000 viewers and 20 with 17,000. That is 0.09 core, plus 14.5 µs for each viewer.

`perf` on an edge with 8,000, which had four processors and took 32 µs on otherwise idle cores:

| Part | Share |
|---|---|
| The event loop, with the core, TLS and the loopback's delivery | 50% |
| net/http: gates, logs and joins | 15% |
| Go's scheduler: looking for work, parking, the network poller | 13% |
| Go's monitor thread | 8% |
| The node's ticks and messages; the collector | 3%; 3% |

It left its core 1,800 times a second, although its loop ticks 100 times: 940 in the monitor, which sleeps 20 µs at a time after an ordinary system call has woken it, 340 in the network poller, and 350 in threads that had been woken and found no work.

## Options

Each run had several edges in one `steer bench` on four busy cores, with a different setting for each, so the pairs share their noise. The settings rotated among the edges. The figures are the change in an edge's processor time over 32 s, in each run.

| Option | 8,000 viewers | 17,000 | Kept |
|---|---|---|---|
| `GOMAXPROCS=1` | -10, -16, -6, -13% | -10, -10% | No: a burst needs the other processors |
| One processor while that is enough | -6, -8% | | Yes |
| A tick of 20 ms | -6, -9, -2, -12, -9, -9% | | Yes |
| Both of the last two | -19, -12% | -11% | |
| A timer slack of 1 ms, which slows the monitor | -7, -5% | | No: with cgo, a process can set that for the monitor's thread only by executing itself again |

The baseline of the second figure in rows 1, 3 and 5 was being traced, so those are too good.

An edge takes all its processors at the first tick of 50 ms in which it used over 75% of one, and while its load is above 0.7. It returns to one a second later. The overload control still judges by all of them.

## Cost

A reply waits 5 ms longer on average. A burst has one processor for its first 50 to 100 ms. One connection of a proxy carries at most 50 polls a second, not 100.

Whole runs of two edges with 8,000 viewers each and an incident, alternating. The last two runs with the changes had twice the pushes of those without.

| | Without | With |
|---|---|---|
| µs per viewer-second | 22.7, 23.8, 25.0 | 18.5, 22.3, 21.3 |
| Replies: median; p99, ms | 12; 18, 21, 20 | 17 to 18; 29, 36, 33 |
| Pushes: p99, ms | 40, 126, 57 | 70, 144, 196 |
| Stalls, ppm | 317, 343, 318 | 307, 358, 362 |

## What is left

The monitor and the network poller wake for each message of another node and each request of net/http. In a region of 126 edges, the peers' health reports alone are 500 messages a second for each edge. Fewer of those would help more than a cheaper loop.
