# Replica recovery

## Problem

Raft assumes that a disk never forgets. With three replicas, suppose that C is offline and an entry commits on the other two. A then fails, and B
returns with an empty or an old disk. B and C elect a leader, and the entry is gone. An old disk looks exactly like an intact
one, so the only safe policy is to treat every start as a rollback.

## The rule, and the holes in its first drafts

The first draft was: wait for `n - quorum + 1` recovered peers, or else for all peers; copy the newest log; give up the vote;
discard the responses of superseded incarnations. Working through it found four holes. Each now has a test.

1. **Answers of all peers are not simultaneous.** Of five, A, B and C hold an entry, and A and B are erased. B hears "empty"
   from A, D and E. A then recovers from C, and C is erased. B hears "empty" from C, and finishes without the entry,
   although no more than two disks were lost at any instant. Fix: two consecutive surveys with the same incarnations, which
   costs one more round trip after a whole-group stop only. The model finds this schedule when the second survey is removed.
2. **Copying a log can destroy the last other copy.** A replica that adopts a peer's compacted log before it has the audit
   records behind it drops entries that it was counted for. Fix: the copy waits in memory until the audit log is complete.
3. **Two replicas can wait for each other.** A has the newest log but a damaged audit segment. B has those records only in
   its Raft log, and needs A's base. Fix: a recovering replica applies its own committed entries.
4. **A membership change has two quorums.** The library applies a change at commit, so a candidate can still count votes
   among the old voters. Fix: the old voters stay in the rule until a second membership entry commits. Keeping them until
   compaction was simpler, but would block a restart on a dead member for half a minute, or for ever in an idle group.

## Superseded responses

| Option | Why not, or why |
|---|---|
| A new Raft ID for each start | Needs a quorum to commit each restart, so it cannot restart a whole group. Not built. |
| Each probe raises the term | Every restart would cost every group an election, and 1.1 s without decisions. Not built. |
| Ordered incarnation numbers in a gossiped vector | The number must itself be recovered, and an aborted recovery can leave a higher one behind. Not built. |
| **Random generation and round numbers** | Chosen. No order and no storage. A restart costs each leader one round trip. |

The library cannot reset a follower's match index. Removing the follower from the local configuration and adding it
again does, but with two or four voters the removal lowers the quorum, and can commit an entry. A placeholder voter during
the reset prevents that.

A wrong guess: a delayed heartbeat seemed able to carry a commit index beyond a recovered log, so its index was clamped.
Whatever was committed in a round is in the log of every replica that recovers afterwards, so the clamp was removed.

## The model

`model_test.go` follows one fact, an entry or a vote, through any number of disk losses. It has 171 states with 3 replicas,
1,343 with 4 and 142,028 with 5, and takes 0.5 s. It finds a loss for each of 8 weakened rules. At first it found none for
"no new generation after a probe": the model had no message that announces a generation without delivering the fact, so
it was too weak. The weakened rules test the model as much as the rule. It has no membership changes; only the scripted and
random tests cover those.

17 guards were also removed from the real code, one at a time. The scripted tests caught 13. Three more got a test. The last,
the new campaign after a round change, turned out to affect only speed.

## The store: Pebble, then one file

The first version kept the logs in Pebble (commit 393f6e5), behind a file system wrapper that hid write errors, because Pebble
answers them with a panic, an exit or an endless retry. It passed 120 seeds of random faults. In a run of 1,500, a background
compaction panicked with `invariant violation: version#10,SET and version#10,SET out of order`, which no caller can
recover from. The likely cause, not confirmed, is a damaged manifest that was read as a torn one, so that sequence numbers
were reused. Such a store could also hold a mix of old and new files, which is no state that the replica ever had.

The store is read only at open, so it needs no index. Commit ee46c5d replaced it with one file of checksummed frames, of which
every prefix is a past state.

| Three alternating runs | Pebble | One file |
|---|---|---|
| Open on an in-memory disk | 1.54 to 2.21 ms | 0.11 to 0.13 ms |
| Commit in 50 groups on ext4, median | 3.1 ms | 2.8 to 3.0 ms |
| p99 | 19 to 22 ms | 21 to 23 ms |
| Maximum of 1,000 | 27 to 29 ms | 95 to 125 ms |
| CPU for 60 seeds of random faults (one run) | 25.2 s | 15.6 s |

The maximum is the synchronous rewrite. Rewriting at 4 times the live size instead of 8, with two fewer copies of the buffer
(measured together), brought it to 48 to 60 ms. That is still twice Pebble's, and well below the 300 ms leader timeout.

## Elections

The library draws its election jitter from `crypto/rand`, so followers are never ticked, and our own timers campaign. A
cohort may go 3 s without a decision, and the period and the new leader's wait take 2.1 s of it. That leaves a 400 ms timeout at
80 ms round trip. Successors are staggered by preference instead of at random, and a granted pre-vote defers the voter's own
campaign. Timeouts run on uptime, to which one tick adds at most 100 ms, so a paused or disk-bound node does not depose a
healthy leader.

## Rollback of a whole group, and restore

After all disks are rolled back, terms would be reused, and a later disk from the abandoned history could outrank the new
log. So the first replica to recover skips to the Unix time. A resume does the same for sequences.

A restore ends each log in a halt. Giving that entry a new, higher term was rejected: restoring one node by mistake
would then overwrite a running group. It has the last term instead, and a restored log yields to any running replica.

## Bugs that tests found

With the one-file store, `TestRandomFaults` has found none in 10,000 seeds. The scripted schedules found these:

| Bug | Found by |
|---|---|
| The commit of the last membership entry was not synced, so a restart right after a change waited for the removed member. | `TestMembershipFollowsThePlacement` |
| With its audit directory deleted, a replica finished recovery after copying only the newest segment. | `TestDamagedAuditSegmentsAreRepairedFromPeers` |
| The first lease after a resume could raise a ceiling without a confirmed budget, since the log had lost the previous one. | `TestHazard25RollbackOfAllReplicasHaltsUntilResumed` |

Reading found three more. A shard that was added together with all its controllers was never created. An edge stopped sending
nonces to a leader as soon as the placement dropped it. And 50 groups could queue 25 MB of segments ahead of the heartbeats.

## Why no rule stops fewer groups

No rule does better without a counter outside the disk. Compare two runs of the voters A, B and C. In the first, C dies, and A restarts on its intact disk. In the second, A and C commit an entry while B is cut off;
then C is cut off, and A restarts on a disk from before that entry. A and B have the same disks and messages in both, so a rule that lets them elect a leader in the first loses a committed entry in the second,
although only one disk went back. In general, the restarted and the dead replicas must not be a quorum.
