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

**Pools** took the third: each aggregator leases one share for all pools, with the edges' own rule. Letting the members lease their pool's share makes every pool a duplicated edge, so one duplicated agent grants 200%.
Ledgers or controllers as witnesses would end admission during their outage. An agent that no edge reaches does not answer the aggregators, or the shares would stay with it.

## What was closed instead

| Case | Fix | Cost |
|---|---|---|
| An agent returns on a disk from before an exchange of roles. The PoP reports, so halves would not have applied. | After a start, a role needs a majority of the ledgers at the agent's version, or a heartbeat that shows the other role. | An agent that restarts while its peer is dead and the ledger unreachable admits nobody. That was already so with an empty disk. |
| A declared PoP gets an agent and an edge while its earlier agent is cut off. | The new agent grants nothing until the earlier one's heartbeat shows those settings, and a takeover has passed. | If the earlier agent is dead, the operator must take the PoP from it. So too if the added agent loses its disk while the other is dead. |

Reports that tell each recipient whether it is the grantor would close the first case at no cost in availability, but only for reporters that change. Giving the added agent the former shares of the edges
fails, because the earlier agent may lag by any number of versions.

**An agent without a peer** has nobody to ask, and may be on a disk from before the other was added. It now needs the ledgers after a start too, so a PoP that reports and has no standby admits nobody if its agent restarts during their outage.
A majority of the controllers would not do, because no change of roles waits for them.

## Why two cases remain

They are the known issues `duplicate-edge-and-agent` and `outdated-agent-without-ledger`. The proof below shows that no fix keeps today's availability, not that the promise cannot be kept. A declared PoP sends nothing and refuses nobody, so only steer's nodes can order its grantors.
Let X be an agent with edges, and Y an agent with edges that succeeds them: under the same names, or by a change of the settings. Two requirements:

- **Autonomy.** X admits for at least a time A after it has lost all other nodes. A move costs a token like a join, so otherwise the viewers of a dead PoP stall because a node is down. The last site of three, or one of two, is in this state until the others are repaired.
- **Succession.** If X is dead, Y admits from X's share after at most a time W. This is a site that restarts, or is replaced, after a loss of power.

**Claim.** If A exceeds W by an admission window, some run exceeds the headroom.

**Proof.** In run 1, all nodes but X die at time 0, and X grants its share until A. In run 2, X dies at 0, Y starts then, and grants that share from W. Run 3 has the starts of run 2, but X lives, and loses all messages to and from the others.
X receives the same in runs 1 and 3. Every other node receives the same in runs 2 and 3, whether it is Y, a ledger or any added witness, and so does the operator. The nodes are deterministic, so between W and A both grant the share, and the other shares are granted as before.
A protocol that grants only a fraction f of each share fails too: the argument repeats for k isolated copies, which grant k times f. A disk does not tell the runs apart, since Y may start on an empty disk or on a copy of X's.

**The ordinary case is enough.** Let X be all edges, pop-agents and aggregators, and let only the ledgers and controllers die in run 1. The liveness table then requires A of at least a minute, and W of about 30 s.
`TestIsolatedNodesAndTheirSuccessorsEachUseMostOfADeclaredHeadroom` makes runs 1 and 2 on the production roles. In the window from 45 s after the fault, they admit 33 and 40 viewers of a headroom of 40, so run 3 has 73.
Any fix must make that test fail. Witnesses outside the ledger could only raise the number of nodes that must be isolated together, at the cost in the table's second row. That was not built.

So a lease or a witness only chooses A and W with A <= W. Today A is unbounded and W is 17 s.

| Option | Cost |
|---|---|
| A lease of 17 s from the ledger | No join and no evacuation on declared PoPs from 17 s into each outage of the ledger, or for the last site. The liveness table requires a minute without controllers and ledgers, and 5 minutes without the ledger. |
| The same from a majority of other witnesses | The same for a minority, and so for either of two sites. The loss of a site is far more likely than a duplicated one. |
| A lease of 5 minutes | A site that restarts has no share for 5 minutes, and a deployment with one site admits nobody for as long. The last site still stops after 5 minutes. |
| A successor on another disk waits for the operator | A rescheduled site needs an operator, and a copied disk still grants twice. |
| An added edge gets no share until the former edges have the settings | It closes the replacement only while those edges stay in the deployment. Dead ones never confirm, so the operator must remove them, and cannot tell them from cut-off ones either. It moves the assumption from the agent to the edges. |

The excess is at most the shares of the isolated edges, and needs both an agent and an owner of a share on the isolated side. A PoP that reports is its own witness.

**Tests.** `TestAgentOnAnOldDiskNeedsTheLedgersOrItsPeerToConfirmItsRole`, `TestAddedStandbyAndEdgeStayWithinADeclaredHeadroom`,
`TestIsolatedDuplicatesOfAnEdgeAndItsAgentExceedAHeadroomOnlyByThatEdgesShare`, `TestAgentThatWasReplacedWhileCutOffExceedsAHeadroomOnlyByTheAddedEdgesShare`.
