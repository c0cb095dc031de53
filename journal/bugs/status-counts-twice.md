# The status counted joiners and viewers at several edges

**Found by** a model-run trial of the dashboard.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| 423 waiting joiners for 296, and about twice the refusals in an incident | A joiner's retries reach several edges, and the ledger added their counts. | Each edge sends a HyperLogLog of its waiting joiners. | 1 KB in a status while any waits, and a standard deviation of 3%. |
| 5,594 viewers for 3,970 after the kill of an edge | Its last status counts for 4 s, and its viewers reach a peer within 2 s. | While an edge's status is overdue, the counts do not rise. | Beside a late edge, a rising audience's figures lag by up to 4 s. |
| 567 kbit/s for 365 | A stock player's bitrate comes from logs, and stayed for good once it had moved to a PoP without prompt ones. | A bitrate counts for 15 s. | 8 bytes a session. Such players now count as not reporting one. |

**Tests.** `TestStatusCountsEachViewerAndWaitingJoinerOnce` and `TestViewersOfAKilledEdgeCountOnce`.
