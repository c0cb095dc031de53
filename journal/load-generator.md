# The load generator of direct viewers

## Problem

The first run of 4 million direct viewers said little, because its generator fell 67 s behind. It had a goroutine for each WebSocket and each poll, and cost
twice as much as the edges. In its profile the scheduler and the runtime's monitor took 24%, the JSON of the replies 8%, and the players' model 4%.

## What we built

One thread serves all established connections of a process, in ticks of 5 ms. Only handshakes and the shared connections of the backend and the CDNs have goroutines.
Every check of a reply stayed. New ones refuse a member of the wrong type, a frame that a client must not accept, and a response without a request.

`steer bench --scenario scenarios/bench/direct.yaml`, 102,000 viewers, in alternating runs on 32 virtual AMD EPYC cores. The host was contended, so the last column has the time for which they waited for it.

| Version | Generator's cores | Lag, ms | Replies p50, p99 ms | Generator's MiB | Wait for the host, s |
|---|---|---|---|---|---|
| Goroutines (cfb278e3) | 6.37, 6.24, 6.94 | 324, 224, 275 | 10 to 12, 111 to 438 | 4,100 | 592, 499, 362 |
| One loop (995bbbde) | 2.37, 2.53, 2.37 | **1,402**, 344, 326 | 13 to 14, 30 to 160 | 2,250 | 580, 211, 79 |

The medians' ratio is 0.37, so the goal of a third is missed. With 32,000 viewers on five Intel cores, and before the log lines were formatted without `fmt`, one pair of runs gave only 0.57 (0.88 and 0.50 cores).
The first new run failed its limit on lag. The measure is stricter now: it includes a message's delay inside the generator, where it had only the start of a step.

## The parts

We changed them together, so these are shares of the two profiles on the Intel cores, as cores for 32,000 viewers. Only the last two rows were measured alone.

| Part | Before | After |
|---|---|---|
| The scheduler and the monitor | 0.20 | 0.05 |
| Decoding a reply: a scanner of one pass, in place of a parser and a validator | 0.07 | 0.03 |
| TLS: our own record layer after the handshake | 0.05 | 0.02 |
| The kernel's send, which on loopback includes the edge's receive path | 0.11 | 0.10 |
| `connect` from the 15,000th connection to one address, with `IP_LOCAL_PORT_RANGE` | 570 µs | 14 µs |
| Two threads in place of one, while a third of the edges is paused: rejected | 0.65 with one | 0.74, and no less lag |

The kernel is now 35% of the profile, and the players' model 8%. The next largest parts are net/http for the gates and logs, and the monitor, which each of its system calls wakes.

## What it costs

A reply waits up to a tick before it is read, and a burst of pushes is read by one thread. On a quiet machine the median reply rose from 6 to 12 ms, and p99 from 12 to 15. Latencies are upper bounds.

## A storm of handshakes on one thread

On [many machines](time-table.md#all-runs), the loop first yielded after each batch, and then waited behind all runnable handshakes. Its late messages made more players change edges, and it fell 92 s behind.
Sleeping instead was not enough, because the runtime also preempts it. Now only one handshake is runnable at a time. With two processes on one core and a third of the edges paused, one run each:

| Handshakes | Lag of steps and messages | Replies, p99 | Failures | Median reconnection |
|---|---|---|---|---|
| All runnable | 3,830 ms | 426 ms | 13,600 | 10.8 s |
| One at a time | 85 ms | 26 ms | 18,400 | 12.1 s |

That moves the delay to the handshakes, so their wait counts as lag too. With a core for each process it reached 0.7 s at 16,000 viewers, which is why a run that loses a site needs twice the processes.

## The final version

The first benchmark again, cfb278e3 against f015b85f, in the order of the runs:

| Pair | Cores: old, new | Lag, ms: old, new | Replies p50 and p99, ms: old, new | Wait for the host, s: old, new |
|---|---|---|---|---|
| 1 | 6.15, 2.38 | 9, 55 | 9 and 26, 13 and 20 | 29, 2 |
| 2 | 6.06, 1.69 | 8, 49 | 8 and 15, 12 and 19 | 5, 5 |
| 3 | **Both failed** | A player process exited with an error; 7,838 | | 892, 1,502 |

The ratios are 0.39 and 0.28, and over all five pairs that completed the medians' ratio is 0.38. In the third pair the host withheld a quarter to a half of the cores. The new generator then had at most
20,000 of its 91,500 connections, and took 4.5 cores. Handshakes get their slot in the order of arrival, so a starved process may finish each one just too late, as the edges [once did](connections.md#the-problem). We have not tested that.
