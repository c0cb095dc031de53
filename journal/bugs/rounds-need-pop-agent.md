# Without a pop-agent, rounds did not resume after an outage

Found by a model-run review of the budget.

**Symptom.** With no pop-agent up, a ledger outage of over 4.5 s stopped all renewals until one returned.

**Cause.** Only a PoP's clock could confirm a long gap between two rounds.

**Fix.** An edge process that had an account before the gap confirms it too, since a process follows no jump of its clock.

**Cost.** None. If all edges have restarted as well, a pop-agent is still needed.

**Test.** `TestRoundsResumeAfterALedgerOutageWithoutPopAgents`.
