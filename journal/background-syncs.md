# Syncs outside the core

## The problem

A core synced its store before it sent anything, heartbeats included. With 350 ms syncs on every node, the simulated cluster held 15 unplanned elections
in 40 s. On real processes, 500 ms syncs had stopped all decisions.

## Options

1. **Longer timeouts.** They would slow every failover. Not built.
2. **One writer goroutine, with heartbeats passing it.** A batch must reach its edge within 1 s of the nonce. An entry would wait for the sync in
   progress, then its own, on the leader and then on a follower: up to four syncs. Rejected by that arithmetic.
3. **Overlapping syncs, and the leader sends while it syncs.** Built, on the Raft library's `AsyncStorageWrites`. The core still writes to the page
   cache. Up to 16 syncs run at once, and their results are taken in order. Votes and acknowledgements wait for them, the leader's own too.

| Sync, in virtual time, 5 shards, 40 s | Unplanned elections | Longest time between two batches |
|---|---|---|
| 350 ms, before | 15 | 2.08 s |
| 350 ms, now | 0 | 1.35 s |
| 500 ms, now | 0 | 1.50 s |

On real processes, with the example deployment and `strace` delaying each sync by 500 ms, a shard committed 25 records in 25 s with no election.
Before, it committed 11, and the groups held 7 elections (one run each; the example had three replicas then, and has five now).

Both methods give each sync the same latency however many run. A file system that serializes its journal can take twice that, and we have not
measured a slow real disk.

## Details that mattered

- A voter used to be stalled while it synced its vote, so its timers stood still. Now they run, so a follower does not campaign while it syncs.
- A leader with a hung disk now keeps sending heartbeats. It applies what its followers have committed without waiting for its own copy, and
  exits after a minute, because it cannot compact its log.
- Linux reports a write-back error to only one of several syncs on a descriptor. An earlier sync may succeed just before the process exits
  with that error. Such a disk counts as damaged, which recovery already allows for.

A core still waits for a sync at its start, before it restarts for new settings, and when it sets aside an abandoned history.

## Figures at 977fe45 or earlier

These ran on a busy 32-core AMD EPYC machine with ext4.

| Figure | Value | Method |
|---|---|---|
| Commit of 3 KB in each of 50 groups | 2.8 ms median, 23 ms p99, 60 ms maximum | `go test ./internal/storage/replica -run - -bench CommitRound -benchtime 1000x` |
| From a leader's death to its successor's first commit, at 80 ms round trip | 600 ms median, 670 ms maximum | `go test ./internal/storage/replica -run Failover -v`, virtual time, 100 seeds |
| Over a virtual day with 1 KB entries | at most 30 entries in memory and 1.2 MB of `raft.log` | `go test ./internal/storage/replica -run Bounded -v -hours 24` |
