# After the loss of a site, the edges sent each adopted session's grant to every gate

**Found by** a model-run test of 4 million viewers. After the cut, the edges wrote 3.1 million grants a second for 0.3 million signed ones, while they also made 1.2 million handshakes. The same happened at time 0, where most generators lagged.

**Cause.** An edge announced its first grant for any session, although one that has only changed its edge has a gate already. Each other gate kept the line for 10 to 20 s. Each announcement also woke every stream, and each write derived the gates' keys again,
which was 6% of an edge's profile at time 0. A pop-agent derived them for each arrival.

**Fix.** Only a session that the edge has just directed to the PoP is announced with its grant. For any other, a query of 18 bytes goes out with the next heartbeat, and the gate that answers gets the grant. The keys are derived when the secrets are loaded.

**Cost.** The first grant of a session's new edge reaches its gate up to 1 s later. The gate keeps the previous edge's grant until then, which was paid for.

**Test.** `TestGrantOfAnAdoptedSessionGoesOnlyToItsGate`. [The time table](../time-table.md) has the runs.
