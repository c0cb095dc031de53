# A ledger that was cut off reopened an ended incident (open)

**Found by** a [model-run trial of the dashboard](dashboard-trial.md). A controller's incident of 7 s showed as open, then as 2 minutes long, and after the next exchange as 7 s again.

**Cause.** To that ledger all nodes were silent, within a minute of the incident's end, and so it saw a relapse. No fix has been tried.

**Test.** `TestLedgerThatIsCutOffReopensNoIncident`.
