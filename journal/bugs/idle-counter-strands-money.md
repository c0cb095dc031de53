# A true counter that stands still stranded money

Found by an independent model-run test of the budget's fixes. Both cases follow from the [handling of stuck counters](stuck-meter.md).

**Failed attempt.** Trusting the counter ends both. But the ledger gets the same readings from a stuck counter, and then counted only 84 to 87% of the bill in
`TestStuckCounterRefundsNothing`. A PoP's `load_kbps` is no second opinion: `steer`'s own reporter derives it from the counter.

## Passive players of a dead PoP counted twice

**Cause.** They stay charged on the PoP that they left. Those charges counted as its spend, the fallback's meter billed the same bytes, and the ledger also reserved
that rate as uncharged spend.

**Fix.** What a meter shows beyond its PoP's charges, their token buckets and the liabilities of unreachable edges is its surplus (`surplus.go`). It is deducted from
the silent charges of PoPs whose meters have stopped, also when such a PoP returns with a new counter. Those charges now offset the uncharged rate too.

Real processes, 130 passive players and 30 modules, a window of 2 min, one run each:

| Build | Players that fail over | Share of the cap billed | Modules after 60 s, kbit/s | `committed_dollars` near the end |
|---|---|---|---|---|
| a8c4d8d | 73 | 93% | 4,600 | 100% |
| Before | 65 | 72% | 365 | 112% |
| After | 113 | 82% | 1,381 | 100% |

**Cost.** The deduction is a lower bound. Unused charges on the fallback hide as much surplus, and the token buckets of both PoPs count once in each window. While a meter
has stopped, players that exceed their grants elsewhere look like a failover, up to its silent charges. `PopMeter.surplus` is new in the log.

**Test.** `TestPassivePlayersOfADeadPopAreCountedOnce`, `TestSurplusOfAFallbackSurvivesAChangeOfLeader`, `TestPassivePlayersThatStayOnAStuckCounterStayCharged`.

## The floors of a PoP's dead edges were never released

On real processes, 35 of 130 joiners were admitted, still after 12 windows; a8c4d8d admitted all.

**Cause.** With no request from an edge of the PoP, any constant counter counted as stuck, even after the last viewer had left.

**Fix.** If the counter ran down to under 8 top rungs after the edge's last request, or still rose after its allowance ended, the ledger keeps only the floors that the
counter's last rate needs.

**Still open** as `dead_edge_idle_pop`: traffic that ends abruptly before then. An edge that is cut off beside a stuck counter gives the ledger exactly the same messages.
Without a gate, that wait now [ends with the media URLs](never-metered-pop.md).

**Test.** `TestCounterThatRunsDownReleasesTheFloorsOfADeadEdge`, `TestStuckCounterKeepsTheFloorsOfADeadEdge`, `TestIdlePopReleasesTheFloorsOfADeadEdge`.
