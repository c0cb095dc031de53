# A restart of the pop-agents halved the capacity estimates

**Found by** an independent model-run test of the operator's tools, and then shown in a simulation.

**Symptom.** After a restart of all pop-agents, healthy PoPs had critical `pop_underdelivers` findings for 45 s. The findings were no fault of the status: the estimates had fallen to 42% of the capacity,
and the planner cut the load of one PoP from 1,680 to 440 Mbit/s.

**Cause.** The estimate is the load divided by the utilization that the delays imply. The first edge that reached the new agent brought the true delays, but only its own share of the load, and the filter took that for a step.
The same happened after a pause of the agents, and between an edge's death and the adoption of its sessions.

**Fix.** Nothing lowers the estimate for 1 s after the first observation, or for 3 s after one has timed out. The latter ends 1 s after an edge appears. A partial load is still a lower bound of the capacity, and can raise it.

**Failed attempt.** Letting a congested PoP lower its estimate meanwhile changed no figure: synchronized requests make a healthy PoP at 90% of its capacity look congested for a moment.

**Measured** in the field world with 2,000 viewers, 4 seeds and 6 faults of pop-agents or an edge: 6 of the 24 runs had a critical finding before, and none has now.

**Cost.** A brownout that begins in those seconds is learned up to 3 s later. An edge that stays cut off from the agent and keeps its sessions still understates the load after that.

**Tests.** `TestRestartOfAllPopAgentsShowsNoUnderdeliveringPop`, `TestMissingEdgesDoNotCutTheCapacity`, `TestBrownoutIsLearnedWhileAnEdgeHasGaps`.
