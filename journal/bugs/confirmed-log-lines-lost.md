# Log lines that got 200 were lost

**Found by** independent model-run tests of the connectors. Graceful stops of edges lost 190 of 5,600 lines. A ledger's absence of 10 s hid 690 of 1,500 MB for over a minute, or
lost spend for good.

**Cause.** An edge answered at once, and sent each change once a second with no acknowledgement. Ledgers kept the samples in memory, so after a restart new lines added nothing
until they had overtaken the committed sum.

**Fix.** A set of samples numbers its changes. Edges send them until each ledger has synced them to `samples.log`, and answer 200 once a majority has, or else 503 after 4 s. Ledgers send
their changes to each other in the same way, so any leader has them. A repeat changes no sample. Ledgers keep a closed window for a minute longer than edges do.

**Rejected by calculation.** Samples in the replicated state would be in the snapshot of every audit segment: about 40 MB each 8 minutes for 60 PoPs, and above a frame's limit with short windows.
A flush before a graceful stop would not cover a kill.

**Cost.** Median time of a post to a real edge with one ledger, over loopback on a loaded machine, in one run:

| Lines | a8c4d8d | Now |
|---|---|---|
| 10 | 0.9 ms | 4.2 ms |
| 5,000 | 12 ms | 18 ms |

With 140 declared PoPs and three full windows, in one run of the set alone, it took 517 MB of memory and 97 MB of file. Encoding it for a rewrite took 0.5 s, and its slowest addition 1.3 s. [Those pauses are gone](log-samples-pause-ledger.md).

Between sites, add a round trip for each 16,384 changed entries. Without a majority of the ledgers, the logs of declared PoPs get 503, though their lines still steer. The message between the nodes has changed.
A backup has the samples too. Earlier releases stored none, so a line from before an upgrade [counts again if it is repeated](log-repeat-after-upgrade.md).

**Test.** `TestConfirmedLinesCountOnceThroughTheLossOfEdgesAndLedgers`, `TestLogIsConfirmedOnlyOnceItsSpendIsStored`, `TestLineOfAWindowThatIsAboutToCloseCounts`, `TestRestoreKeepsTheLogSamplesOfEveryBackup`.
