# The audit log

## Problem

Every replica must keep the whole history, identical and tamper-evident, in under 10 GB a day at 8,000 cohorts. A look-up by
time must be fast in a day of log, and replicas that are wiped in turn must not lose the history.

## The audit log is the snapshot

The first plan had Raft snapshots in the store, and a rule that a snapshot counts only once the audit log has been copied. But
look-ups by time need a state snapshot at the start of each segment anyway. So the Raft snapshot became just a position
(index, term, hash, members), and the state is always rebuilt from the audit log. A replica then cannot have a state without
its history. A backup is a copy of the audit directory, which is append-only and needs no lock.

The costs: a start replays up to 512 records per group (0.6 s for 50 shards), and a
wiped replica copies all retained history before it votes.

## Layout

| Option | Result |
|---|---|
| One zstd stream per group, flushed per record | Not built. It needs a compressor per group, and a restart changes the bytes. |
| Compress a segment when it is full | Not built. Half a megabyte or more per group would be compressed at once on the core's goroutine. |
| **Blocks of 16 records, plus an uncompressed tail file** | Chosen. One shared compressor. Boundaries depend only on the index, so replicas have identical files and repair is a file copy. |

A reader takes the tail before the segments, and the writer replaces the tail only after its block is written. So readers
need no lock. The tail also reveals a deleted last segment.

Snapshots are outside the hash chain, because a release may encode the same state differently, and replicas of two releases
would then disagree. `verify` compares each snapshot with a replay instead.

## Copying backward

Catch-up and the background check both walk from the newest segment to the oldest. Each segment gives the hash that the one
before it must end with, so every download is checked against the Raft log's own position, and a conflicting history is found on
the way. A first version skipped runs of segments whose files existed. After an interrupted copy, that would have skipped the
replica's own incomplete last segment, so every segment above the last complete position is now read.

The background check exists because old segments are otherwise never read. Damage would accumulate until no replica had a good
copy.

## Figures

The figures in `docs/storage.md` come from one simulated run of `herd`, whose records were repeated with new times to fill an
hour and a day. Blocks are compressed separately, so the repetition does not help the compressor.

| Run | Uncompressed per hour | Stored per hour | Ratio |
|---|---|---|---|
| 1 million viewers, first planner | 260 MB | 84 MB | 3.1 |
| 4 million, first planner | 399 MB | 129 MB | 3.1 |
| 4 million, a later planner | 242 MB | 84 MB | 2.9 |

The volume is set by how many leases the planner changes: 14 of a shard's 160 per second with the first planner, and 8 with
the later one. A planner that changed
every lease in every batch would exceed the 10 GB. The first format met every target, so no dictionary or delta coding was tried.

## Size and replay at 977fe45

On a shared 32-core AMD EPYC machine with ext4, with the policy of that release.

| Figure | Value | Method |
|---|---|---|
| Audit log of all 50 shards | 2.1 GB a day | segment bytes of 7 simulated minutes of `herd` at 4 million viewers and 8,000 cohorts, scaled to a day |
| Audit log of the ledger | 0.1 GB a day | the same run |
| Replay of an hour of 50 shards | 2.4 to 3.1 s, 11 CPU seconds, 1.5 million decisions | `steer audit replay DIR >/dev/null`, 8 workers, 3 runs, on that run's records repeated to an hour |
| State of a shard at a given time, in a day of log | 18 ms | slowest of 50 look-ups, on the same records repeated to a day |
