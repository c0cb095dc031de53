# Exchanging primary and standby in a partition doubled the headroom

An independent model-run test of the core saw 100 joins in 10 s for a headroom of 50.

**Cause.** A report names a role. Two agents on different settings both took it for their own.

**Fix.** An agent takes over the other's role only once that one's heartbeat shows the new settings. It does not store that wait, so a restart during the same
partition ends it.

**Cost.** After an exchange with a dead agent, the PoP admits nobody until that agent returns or is taken from the PoP. One more field in the heartbeat.

**Tests.** `TestStandbyThatBecomesThePrimaryWaitsUntilTheOtherAgentKnows`.
