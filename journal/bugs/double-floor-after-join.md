# A session that polled another edge had two floors

Found by an independent model-run test of the budget.

**Symptom.** Behind a balancer, the edge that admitted a standard player kept its floor for the URL lifetime, and joiners were refused.

**Cause.** The ledger releases adopted floors only from unreachable edges, and a running edge was never told.

**Fix.** Once the ledger has its commitment, the adopter names the session to the issuer. That frees it if the session has not reported there since, and only under an allowance of that round or a later one, since the ledger may have released the floor from an earlier one.

**Cost.** 8 bytes to each peer for each such adoption, sent once. If they are lost, the floor expires as before.

**Test.** `TestFloorFollowsASessionBetweenRunningEdges`, `TestSessionThatAlternatesBetweenEdgesKeepsAFloor`.
