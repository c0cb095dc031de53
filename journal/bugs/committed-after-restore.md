# After a restore, the committed spend exceeded the cap for some seconds

**Found by** an independent model-run test of the budget's fixes. One edge was paused for 6 s while the ledgers were lost. After `steer resume`, `committed_dollars` showed 127 to 130% of the cap for about 7 s, in 4 runs of 4.

**Cause.** The peer had adopted the paused edge's sessions, so both had their floors. An adoption from before a resume [releases nothing](resume-repeats-adoptions.md), and that rule also skipped the record
by which the figure counts such floors once. That record also ended with the adopted grant, although the issuer can return no floor during a halt.

**Fix.** Such an adoption from a running issuer counts once, for at least 5 s after the round that records it. Allocation is unchanged. In the ledger's model, halts of 7 to 68 s now give at most 100% of the cap.
The run on real processes was not repeated.

**Still open** as `committed_after_long_halt`. An edge drops its unreported adoptions after 140 s. The figure then counts the floors once only when the issuer reports them as idle, which takes its first
allowance, so two rounds show 121%. After a halt of 130 s, two rounds show 100.12%, which was not traced.

**Failed attempt.** Taking the most idle and expired floors of the issuer's last 3 s of requests changed nothing: no request before its first allowance has any.
Reporting them earlier would also lower what a restore reserves for paused players, so that was not done.

**Tests.** `TestCommittedSpendStaysWithinTheCapAfterARestoreWithAPausedEdge`, `TestCommittedSpendStaysWithinTheCapAfterALongHaltWithAPausedEdge`.
