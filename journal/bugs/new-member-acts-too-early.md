# A new member of a pool dropped frozen ceilings, and let the groups rise

**Found by** a model-run test of pools under load and faults.

**Symptom.** In a freeze, one member restarted at its address. Modules that polled it and then opened their WebSocket at another member fell from 7,800 to 365 kbit/s, and stayed there. When all members restarted, frozen groups rose from 730 to 1,100 kbit/s.

**Cause.** The new member signed grants at once, but the others learned its clock from a pop-agent only once a second, and took those grants for expired. Without pop-agents they never learned it. The member also sent heartbeats before it had the freeze order, and a leader took those as proof that nothing was frozen.

**Fix.** A pop-agent lists the clocks in every reply for a second after it has seen a new one, and the controllers list the members' clocks in their answers to the members' health. A member serves 750 ms after one of those lists has named its own clock, by when every other edge has asked again. A named edge beside a pool waits likewise, for at most 2 s. A member sends no heartbeat until it has its orders. Every controller now gets the freeze too, and holds the groups by it, which covers named edges that were down when it was ordered.

**Tests.** `TestNewEdgeServesOnlyOnceAllEdgesKnowEachOthersClocks`, `TestMembersKnowTheirPredecessorsAfterARestartWithAllPopAgents` and `TestEdgesThatStartWithoutTheFreezeRaiseNoGroup`.

**Cost.** A member answers up to 750 ms later after its start, and not at all until it has reached a pop-agent or a controller. Each answer of a controller to a member's health grows by about 3 bytes for each member of the last 140 s.

**Still open.** An edge that is paused or cut off during another's start misses its clock (`TestFrozenCeilingSurvivesAnEdgeThatMissedItsPeersStart`). No wait of the new edge can cover that. The signed state would have to name a node that has proven its clock, which changes its format.
