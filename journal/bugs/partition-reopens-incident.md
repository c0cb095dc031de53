# A ledger that was cut off reopened an ended incident

**Found by** a [model-run trial of the dashboard](../dashboard-trial.md). A controller's incident of 7 s showed as open, then as 2 minutes long, and after the next exchange as 7 s again.

**Cause.** To that ledger all nodes were silent, within a minute of the incident's end, and so it saw a relapse of that controller. Any wider fault did the same, such as the loss of its site.

**Fix.** A member that fails together with others, which the ended incident lacks, starts a new incident with them. Nodes go silent up to a view apart, so a relapse must be seen for 2 s before it reopens an incident.

**Cost.** A node's relapse shows in its incident 2 s later. Its finding is not delayed.

**Tests.** `TestLedgerThatIsCutOffReopensNoIncident`, and in the simulator `TestIncidentsMatchTheTrueEventsWhileNodesFail`, which now checks every ledger's ended incidents each second.
