# Who owns a declared headroom

**Problem.** Each named edge leases a fixed share of a declared headroom to one pop-agent process. That ties admission to a list of edges, and two pop-agents could still grant
one headroom in three ways: a duplicated edge and agent, an agent added with an edge, and an old disk after an exchange of roles. The plan was to give each of a PoP's two agents
a half, fenced to one process, whatever the edges are.

**Model.** `tools/declared_headroom_model.py` in commit cd428a5d enumerates every set of live processes and every partition of them. A new process cannot tell a restart from a
duplication. An availability requirement is a lower bound on what one side grants, so a conflict between requirements rules out every protocol, not one design. The model has no time:
it is the state after all leases have settled.

| PoP | Requirements | Worst total, with one duplicated agent |
|---|---|---|
| One agent | Admits without the ledger; admits after a restart | 200%, or 150% if it admits only half without the ledger |
| Two agents | Admit without the ledger; one restarts while the other is dead | 150% |
| Two agents | One admits without the ledger and the other; they recover from a restart | 150% |
| Two agents | Admit without the ledger, or without one agent; recover from a restart with the ledger and both | 100%, and 200% if both are duplicated |
| Either | All of these, with leases by named edges | 100%, also if both are duplicated. 150% if an edge is duplicated too. |

**Decision: the halves are not built.** The fourth row is the best fence that was found: a process keeps its half with either the ledger or its peer, and a new one needs both. It closes a PoP whose agent restarts
beside a dead peer, does nothing for a PoP with one agent, and turns a double fault into a single one there. The wrong guess was that a peer can fence: the edges' names are the witness
that makes today's rule safe. Anonymous edges therefore cost one of three things: admission during an outage of the ledger, safety against one duplicated agent, or a list of named witnesses, which need not be edges.

The same argument shows that `duplicate-edge-and-agent` has no fix that keeps admission without the ledger.

**Pools** took the third: each aggregator leases one share for all pools, with the edges' own rule. Letting the members lease their pool's share makes every pool a duplicated edge, so one duplicated agent grants 200%.
Ledgers or controllers as witnesses would end admission during their outage. An agent that no edge reaches does not answer the aggregators, or the shares would stay with it.

## What was closed instead

| Case | Fix | Cost |
|---|---|---|
| An agent returns on a disk from before an exchange of roles. The PoP reports, so halves would not have applied. | After a start, a role needs a majority of the ledgers at the agent's version, or a heartbeat that shows the other role. | An agent that restarts while its peer is dead and the ledger unreachable admits nobody. That was already so with an empty disk. |
| A declared PoP gets an agent and an edge while its earlier agent is cut off. | The new agent grants nothing until the earlier one's heartbeat shows those settings, and a takeover has passed. | If the earlier agent is dead, the operator must take the PoP from it. So too if the added agent loses its disk while the other is dead. |

Reports that tell each recipient whether it is the grantor would close the first case at no cost in availability, but only for reporters that change. Giving the added agent the former shares of the edges
fails, because the earlier agent may lag by any number of versions.

**Open:** `outdated-agent-without-ledger`. An agent whose settings do not name the PoP's present other agent has nobody to ask, and must admit without the ledger. It may have been replaced while it was cut off,
or have returned on a disk from before the other was added.

**Tests.** `TestAgentOnAnOldDiskNeedsTheLedgersOrItsPeerToConfirmItsRole`, `TestAddedStandbyAndEdgeStayWithinADeclaredHeadroom`.
