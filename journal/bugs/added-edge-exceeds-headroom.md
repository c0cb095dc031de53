# An added edge exceeded a declared headroom

**Found by** an independent model-run test of the core. The pop-agent that held all leases was cut off from the ledgers, and a third edge was added. 80 viewers arrived in each 10 s, for a headroom of 60.

**Cause.** Each agent divided the headroom among the edges in its own settings. The old agent held two shares of two, and the standby one of three. The standby still yielded the first two, so the old agent did not fall back to half.

A twin needs no partition. When an edge is removed, the others' shares rise at once, while the other agent's tokens for the removed share still count: 140 tokens for a headroom of 120 in the test.

**Fix.** Heartbeats have each lease's weight, and a peer with other weights yields nothing, so both agents grant at most half. After a change of the weights, an agent keeps to its former share for the length of a takeover, also across a handover.
It yields nothing while tokens of any former share count. The test fails without each of these four parts.

**Rejected.** Taking the share from the edge's request, as for the declared figure. The old agent's edges may lag too.

**Result.** 50 viewers in 10 s, in two runs of the first case.

**Cost.** Half of the headroom is the most that an agent grants while the other lags behind a change of the edges. The share of a removed edge returns 15 s later. Two more fields in the agents' messages.

An agent that is added with the edge waits for the earlier one; see [declared-headroom.md](../declared-headroom.md).

**Tests.** `TestChangeOfTheEdgesStaysWithinADeclaredHeadroom`, `TestAddedStandbyAndEdgeStayWithinADeclaredHeadroom`.
