# The bytes of a gap got the wrong window or price

**Found by** `steer fuzz`, in seeds 11376 and 24690.

**Symptom.** In the ledger's model, an audience that changed during a gap across a boundary left `steer spend` at 69 to 255% of a window's bill.

**Causes.** The ledger divided the bytes between two readings by time alone. In 24690, a reading that waited for the next one was also lost with the leader, which made the gap longer.
In 11376, a false lag hid the charges of a returning PoP, so its first bytes passed for the backlog of its outage.

**Fix.** The bytes follow the players' reported use, and those cases are within 2%. The summary has the waiting readings. A backlog must exceed the charges up to the reading's stated time.

**Failed attempt.** The reported use alone did not fix 24690. Two changes of leader left too few reports.

**Cost.** `PopMeter.pending_readings` is new in the log.

**Still open** as `misdated_spend_of_gap`: no message dates the bytes of players that do not report. Whether they play in the first or the second half of a gap, the ledger gets the same ones
(`TestOpenIssuesGiveTheLedgerTheMessagesOfAnotherRun`). Reports from over 5 minutes before a boundary are dropped, so the oldest remaining ones stand in for them.

**Tests.** `TestSpendOfAGapHasItsWindowAndPrice`, and both seeds in `failedPlans`.
