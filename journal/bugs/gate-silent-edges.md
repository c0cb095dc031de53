# Three silent edges made the gate serve no arrival

An independent model-run test of the connectors found it. Every attempt with a timeout of 4 s failed, with a healthy pop-agent.

**Cause.** The gate waited 1.5 s for each edge in turn, and started again when the player retried.

**Fix.** It asks all failing edges at once, after the others, and no arrival queues for them. Hedging requests to healthy edges was rejected, because
it adds load to slow ones.

**Cost.** Two edges that recover together can both renew a session, and reserve for it twice for a while.

**Tests.** `TestSilentEdgesCostOneTimeout`.
