# Exchanging primary and standby in a partition doubled the headroom

An independent model-run test of the core saw 100 joins in 10 s for a headroom of 50.

**Cause.** A report names a role. Two agents on different settings both took it for their own.

**Fix.** An agent takes over the other's role only once that one's heartbeat shows the new settings. At first only the running process knew of that wait, so a restart during the same
partition ended it. Now the settings name each such change for as long as both agents share the PoP, and the agent stores the versions that its peers have confirmed. A lost or old file only makes it wait.

**Rejected.** Storing the wait on the agent's disk: an empty disk would end it.

**Cost.** After an exchange with a dead agent, the PoP admits nobody until that agent returns or is taken from the PoP. The same holds if, at any time after an exchange, one agent loses its disk while the other is dead.
One more field in the heartbeat and in the settings, and the file `peers.pb`.

**An empty disk.** An agent that reaches no ledger then has only its deployment file, which names no exchange, so it granted at once. Heartbeats now list the sender's roles, and such an agent waits for one that shows
the other role. The cost is that its PoP admits nobody while the other agent and the ledger are both unreachable. Waiting for the ledger alone was rejected, because a restart without a disk would then close the PoP for a whole outage of the ledger.

An agent on an old disk needs the same evidence; see [declared-headroom.md](../declared-headroom.md).

**Tests.** `TestStandbyThatBecomesThePrimaryWaitsUntilTheOtherAgentKnows`, `TestNewPrimaryThatRestartsStillWaitsUntilTheOtherAgentKnows`, `TestNewPrimaryWithOnlyItsDeploymentFileWaitsUntilTheOtherAgentKnows`,
`TestAgentOnAnOldDiskNeedsTheLedgersOrItsPeerToConfirmItsRole`.
