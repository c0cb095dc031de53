# A counter that fell behind during a gap refunded the missing bytes

**Found by** `steer fuzz`, in seeds 11443, 17573, 34704 and 35517. An independent model-run test on real processes then billed 123% of the cap, with a counter that stuck in a gap and later rose without its backlog.

**Symptom.** In the ledger's model, the counted spend fell to 81% of the bill after a lag of 30 s, to 75% after a reset, and to 73% behind a periodic meter.

**Cause.** Only a run of equal readings was compared with the players' reports. [The fix for gaps](counter-sticks-during-gap.md) merely waited for such a run, for up to 4 s, and no summary had the money that it withheld.

**Fix.** Every increment is compared with the use of its time (`shortfall.go`). What it lacks counts in `disputed_micros`, which is replicated, until a backlog makes up for it. Where requests are missing,
the use is the lower of that before and after. `gapRefund` is deleted. A backlog now also takes back the shortfall of a stall.
The case on real processes bills 94%. With the faults of the meters in about half of the plans, 2 of 700 new seeds failed before, and none after.

**Cost.** If the bytes of a gap really were fewer than the use, as with small segments, a dead PoP or a restart of all nodes, that window loses the difference. In the model, a stop of the ledger and all edges for 60 s lowers the spend of a 20 min window from 98.5% to 96.6% of the cap. Changes of leader, gaps in the readings and periodic meters cost nothing there. `PopMeter` has four new fields in the log.

**Failed attempts.** Taking the earlier use from the 4 s before the increment found none if the requests had stopped before the counter did.
Telling a gap by the interval of the readings took each update of a batched counter for one, and the small differences added up to 7%.
While only the leader's memory had the counter's earlier share of the use, five restarts of the ledger with segments of 85% of their nominal size cost 3.7% of the cap; they now cost 2.5%.

**Still open** as `counter_lag_during_gap`: passive players on a PoP without a gate report no use. A counter that lacks their bytes gives the same readings as an audience that has paused, left or failed over
(`TestOpenIssuesGiveTheLedgerTheMessagesOfAnotherRun`).
Expecting their earlier rate was rejected on paper: after each outage of a PoP, it would count them both there and on the fallback.
A periodic meter can also fall behind unnoticed by the share of a period that the sizes of the segments explain.

**Tests.** `TestCounterThatFallsBehindDuringAGapRefundsNothing`, `TestPeriodicCounterThatSticksRefundsNothing` and the seeds in `failedPlans`. For the other direction, `TestGapWithATrueCounterIsRefunded` and `TestOverstatedUseIsNoShortfallOfAPeriodicMeter`.
