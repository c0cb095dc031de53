# The ledgers' load at a window's start

## The problem

Each edge fills its own sample of 8,192 lines for each PoP and window, and sent every change to every ledger. Each ledger then sent its own changes to the others. With hundreds of edges, no edge's sample is full for
many seconds, so [every ledger got every line](bugs/log-samples-load-ledgers.md). A ledger needs only 8,192 × (1 + ln(n / 8,192)) of a PoP's first n lines.

## Options

| Option | Result |
|---|---|
| Carry a scaled threshold into the next window | Not built. A PoP whose traffic falls would lose lines that belong in its sample, and the first window has no predecessor. |
| An edge discards the lines below the ledgers' threshold | Not built. A restored ledger could then get a sample that is not full, and take its sum for exact. |
| **An edge keeps its sample, and leaves out what each ledger would ignore** | Chosen. A ledger refuses a message whose threshold is above its own, so its sample is the same as before, also after a restart. |
| Version vectors, so that ledgers exchange only what another lacks | Not built. Each receipt would list hundreds of edges. |
| **A ledger delays a long burst to its peers** | Chosen. It releases 8,192 changes a second after a burst of 65,536, and each within 10 s. |

## Each change's gain

| Step | Entries that a ledger gets for each line, in `TestLedgersGetFewOfTheLinesAtAWindowsStart` | Peak bytes for each line, in the case with 12 edges and 36 PoPs |
|---|---|---|
| Before | Over 1 | 51, 45, 43 |
| Thresholds | 0.14 | Not run |
| The delay among ledgers | Under 0.09 | 9.8 |
| One flag for the ranks of an edge's lines | The same | 8.9, 7.2, 9.2 |

The ledger's processor time fell less, from a peak of 0.33 to 0.35 cores, which was all that it had, to between 0.18 and 0.28 in four runs. What remains is the insertion of the lines that it does need: 41% of its profile, mostly cache misses in the heap and the index.
With 16 edges and 60 PoPs on a third of a core, no post failed, p99 was 1.7 s, the ledger had 391 MiB, and there was no election.

By calculation, 60 declared PoPs at 4 million viewers need about 1.5 million insertions in a window's first second, which take 2 s. As control messages, those of 256 edges could be one batch, against an election timeout of 0.4 s.
So samples travel on the stream of events, whose batches have five frames. I found that by reading, and have not run it with hundreds of edges.

## Cost

If the leading ledger has missed an edge's lines during such a burst, and that edge is lost, the leader counts them up to 10 s later.
