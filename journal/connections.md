# One connection for each player

## The problem

Release 977fe45 was measured with packed batches, which no real player can send. With one TLS connection each, a poll cost 60 µs and a connection 32 KiB. Worse, it did not
survive a disturbance. With 5,000 players, an RSA certificate and two edges on one core, no poll succeeded 40 s after a restart (1 s timeout), or after a pause of 3 s behind the
shipped balancer (4 s timeout). Every handshake was finished just after its client had left.

## What we built

Handshakes are admitted newest first, one per processor, and a client that has left is dropped before the signature. The balancer works at layer 4, so its retries abandon no
handshake. The same two tests now recover in 16 s and at once. Event loops serve polls and WebSockets, and leave every unusual request to net/http.

## Event loops or goroutines

102,000 connections, six edges on four cores, loopback, three runs each. Process time per message:

| Design | WebSocket µs | Poll µs | KiB (WebSocket, poll) |
|---|---|---|---|
| A goroutine per connection (commit 7372073) | 78 to 85, with over 5,000 failed connections | 72 to 78 | 17.5, 21.2 |
| Loops whose epoll descriptor is in the runtime's poller, 5 ms tick (66fe6ca) | 50 to 59 | not run | 11.6 |
| Loops that sleep for a 10 ms tick and poll with a raw system call | 33 to 38 | 37 to 39 | 11.7, 10.8 |
| The same, with no directive for a changed TTL, and a lighter client | 28 to 32 | 34 to 36 | 11.0, 10.4 |
| nginx, static reply | | 41 to 51 | 15 to 20 |

The loops stay. The goroutine version is shorter, but it is slower than the release.

- **The nested poller woke the runtime for every packet**, also while the loop slept: 17% of the profile was the scheduler, and 6% the runtime's monitor, which an ordinary
  system call wakes. We changed the poller, the call and the tick together, so their gains are not separate.
- **An overload made WebSockets more expensive.** The stretched TTL differs at each report, and each change was sent.
- **Memory.** The collector's default gave 15 KiB per WebSocket, 30% gave 11.7, and 20% gives 11.0. Recovery from a storm took 22 s at 20% and 20 s at 100%, in one run each.
- We turned the post-quantum key exchange off on the public address, on the strength of an earlier measurement of 446 against 331 µs. We did not measure it again.

At a fifth of the load, a poll took 39 to 43 µs and nginx's reply 49 to 52. At full load the ratio was 0.83 in one series and 0.92 in the last. The goal was 0.8.

## The roofline

We missed 15 µs per report by a factor of two. One edge alone, on another processor, took 18 µs. Its profile:

| Part | Share |
|---|---|
| Kernel: send, which on loopback includes the client's receive path | 22% |
| Kernel: receive and epoll | 13% |
| TLS records | 15% |
| Steering | 16% |
| Parsing the report, formatting and signing the directive | 10% |
| Scheduler and monitor | 9% |

Packets and TLS alone are half, or 15 of the 30 µs in the large benchmark. No function stands out in the rest. The benchmark is also harsh: its incident moves nine players in ten,
and the WebSocket players sent only 38,000 to 40,000 of their 51,000 reports a second, so the edges must have stretched the TTL.

### A second attempt

The missing reports were probably the benchmark's own: on such machines it ran out of local ports at about 16,000 connections to one edge. With a wider range and the changes below, all
51,000 arrive. A report then takes 18 to 23 µs, and a poll 0.84 to 0.92 of nginx's reply, or 0.80 at a fifth of the load. Runs differ by 15%, which hid each single change, so we
switched the first three on and off every 70 ms inside one process, and compared the median batches.

| Change | WebSocket | Poll | Kept |
|---|---|---|---|
| Prefetch the sessions of a batch | -1.6% | -4.7% | Yes |
| Prefetch the TLS state, found by reflection | -1.9% | -3.4% | No: too fragile for the gain |
| Encrypt all replies, and then send all | -0.2% | -3.4% | No |
| All three | -4.3% | -6.9% | |
| A tick of 14 ms, in separate runs | 0 to -9% | Within the noise | No: p99 rose to 18 ms |
| Sleep by a system call, in a program with only the ticks | 62 µs a tick if raw, 220 if ordinary, against 106 | | No: the raw call keeps its processor |
| Free the handshake's buffers in crypto/tls | 10.0 to 6.6 KiB | 9.8 to 7.6 KiB | Yes, with the collector at 40% |

Half of the profile is still the kernel, and a send is over half of that. So 15 µs needs fewer directives, and a renewal every 6 s is what lets a module notice a lost edge in time.

A burst of pushes used to hold a loop until its end. It now yields after 64, and a tick decides at most 1,024 on a small edge. Replies of the field mix over veth fell from 807 ms at p99
to 17 to 86, partly through the generator's fix below. Pushes took 318 to 700 ms with 2,048 a tick and 180 to 563 with 1,024, so the goal of 100 is missed. We did not separate the
edge's share of that from the generator's. In two runs whose machine waited minutes of processor time for its host, replies took 273 and 806 ms; the second was on loopback.

## Fewer packets: neither kept

A [later attempt](fewer-messages.md) kept both.

Field world, 40,000 viewers, mean stalled ppm of three seeds:

| Variant | herd | silent-brownout | provider-outage | peering | Other effects |
|---|---|---|---|---|---|
| Unchanged | 154 | 157 | 546 | 524 | |
| TTL of 4 s for standard players behind a self-run gate | 150 | 154 | 497 | 564 | 5 to 12% fewer events |
| Two samples in one message from a healthy module | 94 | 103 | 451 | 522 | 24% lower bitrate |

The longer TTL raised the stalls of `peering` in all three seeds. It is close, and deserves another trial with a tuned controller. The second variant only delayed every other report
in the simulator. We suspected an expired grant. The cause was the dispatcher, which took a pair's gap for an outage of the last mile and cut the ceiling. A repeat with 20,000 viewers:

| Variant | herd | silent-brownout | provider-outage | peering | Other effects |
|---|---|---|---|---|---|
| Unchanged | 120 | 119 | 340 | 473 | |
| The longer TTL | 113 | 120 | 434 | 500 against 487, two seeds | |
| Pairs, with a dispatcher that expects them | 116 | 123 | 343 | 473 | 27% fewer reports, 0.4% lower bitrate |

Pairs cost no stalls. But they save only receiving, which by the profile is 6% of an edge's time, and 0.4% of the bitrate is worth more.

## Recovery with a 1 s timeout

With timeouts of 4 and 10 s, recovery takes about the processor time of the handshakes. With 1 s it takes twice that, and we do not know why.

- First guess: failed players retry in phase, and the edge idles between waves. Jitter changed nothing: 25 against 28 s with ECDSA, 68 against 75 s with RSA.
- Second guess: handshakes starve the loops, so established connections time out. A wait of 5 ms before each handshake while a loop is behind gave 25 and 84 s. We removed it.

In one run of three, 24,000 RSA players with a 1 s timeout that all arrived within 20 s had not settled 2 minutes later. The benchmark now connects them with a long timeout first.

The cause was Go's scheduler. On one processor, a released slot woke the next handshake ahead of every goroutine that the network had woken, so in a test over 100 of 200 handshakes were
signed before they could finish. With a yield, at most 7 are. On one machine, recovery from a pause fell from 26 to 19 s, and to 17 s with the collector at 200%. A backlog now counts as overload, which
sets that and stretches the TTL. On an idle machine, ECDSA then took 10.5 to 14.5 s and RSA 50 s, about as long as a restart with a long timeout (12 and 45 s). A slower machine, which the polls kept over 50% busy, took 24 to 35 s.
We did not share session tickets among edges: Go's client drops its ticket after a failed attempt, so few would be left in a storm.

## Memory of an unauthenticated connection

| Input | 977fe45 | With a 12 KiB header limit | Now |
|---|---|---|---|
| Short header fields | 830 KiB | 296 | 12 |
| An unfinished body | 133 | 130 | 69 |
| Unfinished HTTP/2 streams | 1,710 | 470 | 146 |
| Unread HTTP/2 responses | 3,215 | 749 | 71 |

A limit on bytes was not enough, because net/http keeps about 100 bytes for a field of four. We count lines as they are read, authenticate before reading a body, and allow two streams.

## What the generator found

It checks each reply against its signed state, and follows the first pathway as the browser module does. Packed batches had hidden these:

- An idle session kept the index of its released extension, so a gate got another session's state.
- A report that crossed a pushed move scheduled a review for the old path, and the resulting push sent the player back without an admission token. A push could also undo a reply
  of the same millisecond. We found both by reading, after runs with 19 and 31 arrivals above the headroom. No later run had a violation.

The generator had a metastable failure of its own. A timeout that includes the wait for a pooled connection expires just after the request is sent, which closes the connection. Every
request then costs a handshake, and 102,000 passive viewers took 7.4 cores. With separate timeouts they take 2.4.

Only standard players had 158,000 failed requests, and only passive ones stalled for 2.3% of the time. The time series showed a fifth of them moving in the first second, and none with packed batches.
The generator had sent the viewers of time 0 through the session API, so they were placed as joiners and used up all headroom. Now there is no failure, and 0.02% is stalled.

## 400,000 players on 29 machines

Both runs were shortened to under 3 minutes. A site was cut off 40 s into the incident.

| Run | Violations | Reconnection: median, p99, max | Decision latency, max | Edge cores |
|---|---|---|---|---|
| Players choose any other edge | 3 of headroom | 14, 28, 51 s | 2.7 s | 8.9 |
| With the fix for crossed moves, and a balancer that avoids failed edges | none | 14, 16, 26 s | 2.5 s | 8.8 |

In the first run the bitrate fell from about 4,300 to 3,600 kbit/s, and recovered after 40 s. A likely cause is that a module gives up a silent socket after 12 s, and its grant holds for 10.
The second run's bitrate and stalls mean nothing, because its simulated gates took status 200 for a refusal. As neither run was clean, we did not try 4 million.

## Rehearsals at 400,000

Five more runs of 150 s, on 24 machines, with the module's earlier timeout and a balancer's health checks. The bitrate swings by 40% with the segments' sizes, so it means something only
beside a simulation of the same seed without the loss. In the last run it was at most 3% below that afterwards.

| Change | Violations | Reconnection: median, max | Decision latency, max | Generator's lag |
|---|---|---|---|---|
| 4 cores a machine | None | 9, 44 s | 2.5 s | 34 s |
| 5 cores, and a cheaper client | 2 of headroom | 8, 24 s | 2.2 s | 0.8 s |
| No report crosses a module's poll; one machine of edges was twice as busy as the rest | None | 8, 52 s | 5.4 s | 1.3 s |
| The slowest machines left out | 1 of headroom | 8, 18 s | 2.9 s | 0.2 s |
| A simulated gate's repeated check counts as an arrival | None | 8, 19 s | 2.2 s | 1.6 s |

One violation was a single viewer's bitrate, which the last change would explain. The other two are not explained. Both were at `alpha-r17-1`, which got two viewers and one between 118.5 and 128.5 s,
while its standby pop-agent was taking over. Five local runs of that region did not repeat it, nor did three with dead or paused pop-agents and far more pauses and outages.

## Four million

250 machines ran 405 edges and 294 generators. The processes started only 12 s before time 0, and the generator logged each arrival. Until the site was cut off at 148 s, the bitrate was within 5% of the simulation's.

It then fell by 16% in 30 s, and to the lowest rungs within 2 minutes. No promise was broken. The ledger put a release in its round for each adoption: one for each pair of a live and a dead edge,
each request and each second in which ceilings end. Rounds of 4.5 to 8.5 MB exceeded the limit of 4 MiB. Unacknowledged adoptions were resent with every request, so the next round was as large. The edges sent
206 MB/s, and the ledgers grew to 16 GiB. With 39 edges the pairs had been too few to show it.

A round now has one release for each dead edge, and an edge drops what an allowance acknowledges. Only unit tests show the fix. A simulation with 300 edges and 600,000 viewers collapsed neither before nor after it.
The run also had 24 million failed requests, reconnections of up to 184 s and a generator 67 s behind. That traffic and the refused joins may have saturated the tunnels, but we have not shown it.

## One message and one storm, as measured at f541d14

`BenchmarkCost`, on loopback, with the servers on four cores. Times are above those of idle servers. The table has the ranges of three alternating runs (f541d14).

| Server | Process µs | Machine µs | KiB per connection | p99 ms |
|---|---|---|---|---|
| WebSocket report | 18 to 23 | 19 to 24 | 8.4 to 9.7 | 12 to 13 |
| HTTPS poll | 30 to 33 | 31 to 34 | 8.8 to 9.8 | 15 to 16 |
| HTTPS poll, release 977fe45 | 57 to 65 | 59 to 66 | 31 to 32 | 13 to 37 |
| nginx, one static reply | 35 to 40 | 36 to 41 | 14.7 | 4 to 8 |

The benchmark's incident moves nine players in ten, so 0.4 directives follow each WebSocket report. The kernel and TLS take about two thirds of an edge's time,
and steering an eighth.

`BenchmarkRecovery`: two edges share one core behind the shipped balancer, and 24,000 polling players keep it about 40% busy. The table has the seconds
until 99% of polls are answered again, in one to three runs (f541d14).

| Event | Players' timeout | ECDSA | RSA-2048 |
|---|---|---|---|
| A pause of 3 s | 4 or 10 s | under 1 | under 1 |
| A pause of 3 s | 1 s | 11 to 15 | 51 |
| A minute of polls at 5 times the rate | 1 s or more | under 1 | under 1 |
| A restart | 1 to 10 s | 12 to 15 | 43 to 46 |

A pause beyond the players' timeout costs as much as a restart, because every player needs a new handshake. These players had no session ticket. One with a ticket needs no signature at any edge,
so RSA then costs as much as ECDSA. A player whose handshake timed out has used its ticket, so use an ECDSA certificate.
