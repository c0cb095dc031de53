# Fencing and time

## Problem

An edge must reject a deposed controller even if it has not heard of the successor, and several guards compare times
that different machines wrote. The options below were compared by their failure schedules, not by measurement, unless a
number is given.

## Fencing

| Option | Result |
|---|---|
| Epoch and sequence only | An edge that has not heard of epoch n+1 applies a delayed batch of epoch n. A restarted edge applies anything. Rejected. |
| A wall-clock deadline in each batch | Breaks when the new leader is 200 ms fast and the edge 200 ms slow; a leader whose clock jumps an hour blocks its successors. Rejected. |
| Edge nonce, valid for 1 s; new leader waits 1.1 s | Compares no clocks. Chosen. |

The nonce has to be captured when the record is *proposed*. Attaching the newest nonce at publication looks equivalent
and saves the commit time from the 1 s budget, but a leader that commits, pauses for 20 s, and then reads a new heartbeat
before it flushes would publish with a valid nonce. Only a commit that follows the nonce proves leadership after it.

Nonces stay out of the log: they are useless to a successor, and would grow the audit log by edges x shards per second.

The wait costs 1.1 s per failover. The new leader spends it on one plan that it does not issue, so that its first real
batch has prices and a confirmed budget. Without that, every failover would begin with one unconfirmed batch.

A rollback of a majority cannot be seen locally, and an edge that is ahead of the leader usually means only that the
leader is deposed. The leader does not try to tell the two apart: it proposes a halt. A deposed leader's entry can never
commit, so a committed halt is proof.

## Time

| Option | Result |
|---|---|
| Give cores a wall clock and a monotonic clock, and check skew in each protocol | Five protocols repeat the check, and each must survive time going backward. Rejected. |
| Correct every node toward the PoPs' clocks | Keeps running under any skew, but the corrections are steps too, and an edge cannot start while the pop-agents are down. Rejected. |
| Anchor at start, never step, drop links beyond 250 ms | One `now` per core, one check in one package. A step of the system clock has no effect on a running process. Chosen. |

The offset is an interval, intersected over messages and widened by the drift bound, so delay loosens a sample but never
looks like skew: 900 ms of added delay drops 0 of 30 messages. The first message to a silent peer waits for a handshake
instead of being dropped; otherwise the first vote request between two followers would be lost in every election.

The cost: a process that starts with a wrong clock is useless until it restarts, and links slower than 250 ms each way
never come up.
