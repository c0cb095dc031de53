# A freeze did not spread after an order from a fast clock

Found by an independent model-run test of the operator's tools.

**Symptom.** After one order that was dated 2 h ahead, an edge that missed a later freeze never got it from its peers.

**Cause.** A node took any date from the operator, and later orders were dated after it. But it ignored a peer's order that was over an hour ahead.

**Fix.** That limit is deleted. A node dates an order from the future at its arrival, or just after the order in force.

**Cost.** Such an order has another time on each node, so the audit log can list it several times.

**Tests.** `TestFreezeSpreadsAfterAnOrderFromAFastClock`, `TestRunningCluster/AFreezeOutranksAnOrderFromAFastClock`.
