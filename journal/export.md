# The record of an event

## Problem

A buyer needs a week of start-up times, stalls, bitrates and cost by minute and seven dimensions. The timeline had six hours, by one dimension at a time, all in memory.
8,000 cohorts on three providers in two arms are 48,000 rows a minute, or 480 million a week.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who sums | The edge's sweep, which visits each session once a second | The aggregators: their events have no arm, channel or start, and lack the unmeasured sessions. |
| Transport | A part for every 10 s, repeated in three statuses | A message of its own, which would shift the simulated network's random draws and so every recorded seed. A pull by the ledgers, which fails for edges that accept no connection. |
| Replication | Each ledger records by itself, and copies a peer's better minute, as for [incidents](incidents.md) | Raft: gigabytes in the budget's log, and no record without a quorum. |
| Storage | A file per minute, by column, with Zstandard: 16 bytes a row on random data | The timeline's files, which are all loaded and exchanged in one message. |
| Conversion | In the client, a minute at a time, from whichever ledger answers | In a ledger, which would take 20 s of CPU from the budget's leader, and end with that node. |
| Spend | Apportioned at export, with the running sum rounded | Stored per minute: late meters and logs correct a window long after its minutes. |

A minute without a record takes its share of the window as `unattributed`, at the lower rate of its neighbors. The window's mean rate would give bytes to the time before a deployment started, and no share would inflate the recorded minutes.

## Results

Against the simulator (1,500 modules, a provider's outage and a killed edge), each of 16 groups had its viewer time within 1%, and its bitrate within 2%. The mean start-up time is an estimate from reports that are 2 s apart:
1,071 ms for a true 1,009 in a steady run, and 3,213 for 2,998 with the outage. CMCD's `msd` would be exact, but the edge does not read it, and the module does not send it.

pyarrow 25 and DuckDB 1.5 read the Parquet file of 8.6 million rows, and DuckDB got the same sums from the CSV file.

On 15 real processes with 2,500 viewers, a killed edge and a dead ledger, DuckDB's sums of both files equalled `steer spend` to the byte and the micro-dollar. A minute that straddles two windows is divided between them by time.
That run's audience arrived with a window's start in mid-minute, so its first minute got about half of its bytes, and the window's other minutes the rest. Windows that start on a minute have no such error.

The sweep's visit of a session took 114 to 120 ns with the sums and 83 to 94 without (`BenchmarkSweep`, few cohorts, three runs each on a loaded machine). `BenchmarkHandleReports` showed no change.

## Joiners who wait at several edges

The test against the simulator failed on a commit whose joiners waited 13 s. A surge of 50% under `ramp_limit: 0.02` reproduces that. An edge took a session for starting only if it echoed no reply, so a joiner from another edge counted
as playing, and its start not at all. It also counted a refused joiner for 4 s after each request, but only from its second one there.

| Stalled seconds | True | Before | After |
|---|---|---|---|
| Modules that stay at their edge | 15,176 | 16,201 | 15,491 |
| An edge without pop-agents redirects them | 18,087 | 15,372 | 18,351 |
| An edge is killed, and loses its last part | 14,851 | 12,034 | 13,820 |
| One wait of 6 s at the session API, over 2, 3 and 6 edges | 6 | 11, 11, 0 | 6, 6, 6 |
| Simulated standard players | 21,528 | 36,207 | 11,586 |

Now the player's `Starting` flag holds at any edge, and a refusal counts until its retry is due. In the second row, the starts rose from 1,113 to 1,283, against 1,285 without the redirection.
The last row is half because a simulated backend retries after 2 s, not after the 1 s of `Retry-After`.

The start-up time still lacks the wait at other edges (`start-up-time-across-edges`): 13,592 ms for a true 14,959, where it was 12,277. Three ways to carry the wait were not built.
A field in the retry needs a change in every backend, and another in the token. The session's name cannot hold it, since backends choose that. A list of waiting sessions between the edges is largest in a surge, when they have the least time.

## An export of 8.6 million rows

A week of 8,000 busy cohorts on three providers in a canary takes 7.4 GiB. Three hours of those cohorts are 8.6 million rows. On a loaded 32-core machine, Parquet took 16 s and 130 MiB, and CSV 22 s and 91 MiB
(`go test ./internal/admin -v -run ExportSurvives -export-isps 1334 -export-minutes 180`).
