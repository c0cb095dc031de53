# The standby kept the settings of its start

Found by reading in a model-run test of the clients, and shown by a later one.

**Symptom.** After a change of a channel's ladder, the standby listed other URLs than the edges had.

**Cause.** It read the deployment file once, and the manual asked for a restart only after other changes.

**Fix.** An edge's reply has its deployment if the standby's differs. The standby takes it from an edge that has the newest decisions, and stores it with those.

**Cost.** `GroupUpdates` and the state file gain two fields. The stored deployment has precedence over the file.

**Test.** `TestStandbyKeepsTheDeploymentOfTheNewestEdge`.
