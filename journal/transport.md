# The transport and the real-time host

## Problem

The cores assume a network that may lose any message but never blocks the sender, and a clock reading that is not older
than the messages that they are given. gRPC gives the opposite by default: reliable streams that block, and reconnection
that backs off to two minutes.

## Decisions

- **One client stream per peer and lane, opened on first use.** A full mesh of 1,000 nodes would be a million connections.
  Events get their own TCP connection, because two streams on one connection share its send buffer, and a batch of leases
  would wait behind megabytes of events.
- **Drop the oldest.** Every protocol is periodic, so the newest message is worth most. A slice under a mutex replaced the
  first idea of a channel, whose buffer would have been allocated in full for each of a ledger's 1,000 peers.
- **Silent partitions.** gRPC's shortest keepalive interval is 10 s, but its keepalive timeout also sets `TCP_USER_TIMEOUT`,
  which ends a connection after 3 s of unacknowledged data. Dials time out after 1.5 s, so the kernel's SYN backoff never
  grows. Neither is covered by a test on one machine, which cannot drop packets without privileges.
- **Take the messages, then read the clock.** In the other order, a process that is paused in between would judge a batch's
  nonce by a time before the pause. The edge's history uses that same reading, not the time of writing the record.
- **A failed core keeps its lock.** A zero `Directive` means "move to PoP 0", so a handler must not continue with a result that
  the core never wrote. A panic in a core, which net/http would swallow, stops the process too.
- **Nodes hold digests of tokens**, so an edge's disk does not give admin access.

## Buffer pool

An edge's heap profile showed 16 MB in gRPC's buffer pool, and `memclr` was 4% of an aggregator's profile. The default pool
has no size class between 32 KiB and 1 MiB, where most batches fall, and clears the whole buffer at each reuse.

`steer bench --viewers 2000000 --duration 30s`, the three variants side by side, three rounds, on a machine at a load average
of 50 to 85:

| Variant | Cores | Peak MiB |
|---|---|---|
| gRPC's default pool | 1.81, 1.77, 1.76 | 2026, 2132, 1975 |
| A pool with more size classes (kept) | 1.80, 1.78, 1.76 | 1934, 1914, 1881 |
| The same, and `GOMAXPROCS=2` in place of 32 | 1.75, 1.70, 1.71 | 1839, 1813, 1734 |

I expected the pool to save processor time; it saved 7% of memory and no measurable time. Limiting `GOMAXPROCS` saves 3% of
the time and 6% more memory. The launcher does not do it, because an edge that serves one request per report needs its
processors, and a container's CPU limit has the same effect.

## Retained frames

On real machines each pop-agent grew from 56 to 95 MiB over minutes, and then shrank. Locally the live heap rose by 1 MB per
collection. Wrong guesses: huge pages (none were in use), and a pool that gets more than it gives. A heap profile at a sampling
rate of 8 KiB showed 2 MB of *sent* frames still alive. A gRPC client stream keeps its messages for a transparent retry until the
server has answered or 256 KiB have passed, even with retries disabled, and our server never answers. Each 100-byte frame held
a closure and often a pooled buffer: 1.8 MB per stream in `TestSentFramesAreNotRetained`, so gigabytes on a ledger with 1,000
peers. `MaxRetryRPCBufferSize(0)` ends it. At 100,000 viewers the pop-agents fell from 150 to 128 MiB and the edges from 291 to 261.

## Overload

An edge's core is single-threaded. Batches queue for it one at a time, so a tick or a lease waits for one batch at most, and a
batch that has waited 500 ms gets a 503. The edge multiplies the report interval by its load, the larger of
(core busy / 0.7) and (process CPU / 0.85). The core's busy time alone would miss players that send one HTTP request per
report, where net/http is the cost. That was not enough at 4 million viewers; see [overload.md](overload.md).

## Bugs

- The 99th percentile of decision latency was 2.1 to 2.5 s in every short run, and 1.2 s in long ones. I blamed the busy
  machine. The history showed that every slow batch came 1.5 s after the scenario's end, while the edges drained with no
  players left. The run record now has an end time.
- Clients read their token and authorities once, so a rotation locked them out at its last step. They now reload both.
- Every start logged a warning for each peer that was not up yet, which then suppressed real warnings for a minute.
