# Edges without names

**Problem.** Each edge needed an entry, a certificate, a disk and a settings change, and an audience grows tenfold in minutes. The list of edges also served five protocols: the controllers' batches, the shares of a declared
headroom, the peers' health, the freeze, and the status.

| Question | Chosen | Rejected |
|---|---|---|
| Where is a pool declared? | As an entry of `nodes` with `pool: true`. Certificates, rotation, revocation, merges and restores needed no change. | A list `pools`, which repeats all of those. |
| Who lists the members? | Nobody. Each node keeps those that it has heard in 15 s, the lifetime of a fresh lease. | The ledger's log: no edge could join during its outage, and each start would be a settings version. |
| How does a node reply? | On the member's control stream, whose metadata has the name within the pool. The certificate proves only the pool. | An announced address, which needs a route to each member and a second connection. |
| How do the status and the restore see members? | `Topology.WithMembers` replaces each pool by the members that have a status, so that code is unchanged. An empty pool stays as one silent edge. | A second code path for each figure. |
| How does a member compare its health? | Pop-agents and controllers answer with the healthiest member's. | A mesh, which is quadratic. No comparison: an outage of the pop-agents would make the balancer drop every member. |
| How does a new member learn a freeze? | Each link header ranks the sender's freeze, as it already names the settings. The member serves once no header is ahead. | Waiting for the ledger, which a freeze must not need. |
| Who confirms a freeze? | The ledgers and pop-agents, from their members' headers. | Calls from the operator to each member, whose address it does not know. |
| Who holds a declared headroom? | [The aggregators](declared-headroom.md). | |

**Lost.** A member has no stored positions, and gets no announcements of renewed sessions; [the manual](../docs/pools.md#limits) has the effects. Relaying the announcements costs each member the keys of all others.

These are reasoned and simulated, not searched exhaustively.

## 3 to 30 edges and back

`TestPoolScalesUnderLoad`: 1,000 gated viewers on 4 cores. The pool grows to 30, the balancer closes all connections, 10 edges are killed, and 17 get SIGTERM. One run each, with expiring credit.
No check of a promise found a violation. The target was 0.98 to 1.02 of the earlier bitrate, and under 0.1% of the joins failed; so few joins cannot show the latter.

| Version | Cap | Bitrate in any 10 s | Failed joins |
|---|---|---|---|
| The gates call the balancer | binds | about half, for 30 s | 1 of 265, at the kill |
| The gates call every member | loose | 0.83 to 1.00 | 0 of 134 |
| A gate ignores the cuts of an edge that the player has left | loose | 0.983 to 1.017 | 0 of 153 |
| The same | binds | 0.977 to 1.066 | 0 of 157 |
| The same, with allowances in place of credit, on busy cores | loose | 0.971 to 1.009 | 0 of 140 |

The dip to 0.83 looked like new edges without credit. But the modules' ceilings held, and only what the gates served fell: the former edge took the missing polls for an outage, and its cut was the newer grant.
Dating such a cut by the last report would also order it, but the time of issue has other uses in the gate and the oracle.

### The band of 2% is missed

Later runs on 3 cores, at commits from 1ab50f8b to 649c1cd1. No promise broke, and none of 144 to 167 joins a run failed. A control runs the same test without its three changes of the pool.

| Cap | Bitrate in any 10 s | Mean | Control, one run | Its mean |
|---|---|---|---|---|
| binds | 0.967 to 1.010 | 0.988 | 0.969 to 1.000 | 0.985 |
| loose, three runs | 0.963 to 0.993, 0.959 to 1.004, 0.973 to 1.013 | 0.977, 0.980, 0.987 | 0.983 to 1.022 | 1.005 |

Both controls leave the band too, so 1,000 viewers cannot resolve it. Under the binding cap the pool makes no visible difference. Under the loose one it costs about 2%, which is the known issue `many-edges-lower-arrivals`:
with 30 edges, each one's stock of a PoP's `headroom_kbps` is less than one arrival at the top rung. A joiner or a resuming player takes the rung that the stock pays for, and keeps it for 10 s.
Of the modules' downloads at the middle rungs, 84% were within 14 s of an arrival.

In the simulator, with 500 viewers, joiners get 653 kbit/s from 30 edges and 1,918 from 3. A minimum stock of one top rung for each local edge, in `computeShare`, gives 2,906.
It is not adopted, because the edges can then hold all of a small headroom, and dead ones take it along, which [a site's loss](site-in-outage.md) may not tolerate. The alternative is to let an arrival buy the rest of its ceiling with later tokens.

We later measured that stock, and one that is also limited to an equal share. Stalls are in ppm, as means of eight seeds of `scenarios/bench/direct.yaml` for 90 s, with 1,000 viewers and 30 edges.

| Minimum stock | Joiners' kbit/s in the test | Mean kbit/s | Stalls: no fault | A dead PoP | That and ten dead edges |
|---|---|---|---|---|---|
| As it is | 632 | 3,845 | 94 | 277 | 390 |
| One top rung, up to an equal share | 1,082 | 3,860 | 103 | 297 | 388 |
| One top rung | Passes | 3,872 | 152 | 330 | 395 |

The one that passes gains 0.7% of the bitrate for 60% more stalls, so neither was kept.

## 2,500 members

20 pools of 125 simulated members, 140 PoPs, 40 shards, 20 pop-agents and 20,000 viewers. The figures are the busiest core's CPU time, without the transport, from a temporary counter in the simulator.

| | Pop-agent | Controller | Ledger | Edge |
|---|---|---|---|---|
| Each token request scans all accounts, and sorts all clocks | 221% | 4.5% | 2.8% | 0.6% |
| Running sums, and one list of clocks a second | 11% | 4.5% | 3.0% | 0.6% |
| At 078f683b, in the field world: the busiest of 19 seconds | 17% | 13% | 7% | 1.4% |

In that run, the second before, in which 2,480 members started at once, took 66% of a pop-agent. The first 20 members served all viewers.

**Tests.** `internal/runtime/node/pool_test.go`, `internal/lab/sim/systemtest/pool_test.go`, and `TestPoolScalesUnderLoad` on real processes.

## The chart's bootstrap

A bootstrap must run once, but an init container runs at every start. `Release.IsInstall` is always true under `helm template`, and a pre-install hook runs again after an uninstall that kept the volumes. Asking the
peers fails at the first start, when all of them are silent. So the installer sets a deadline. Until then, a bootstrap on a lost volume gives a replica that is as old as the deployment, which the recovery rule already tolerates.
