# Groups left few seats while the ledger was down

**Found by** a model-run test of the fixes for ceiling groups.

**Symptom.** A constant audience played shared playlists under a binding cap, and all ledgers died. 67% of the joins were refused, although each joiner only replaced a departure.

**Causes.** A member's seat cost its group's rung, so the few spare seats lasted for about a minute. And the standing rate began only with a slice's last step. A shard converts only credit that is unsold at all later times,
and groups need no credit, so none of it could become seats in the first 340 s.

**Fix.** Without the ledger, a member's manifest takes one viewer's share of the seats, as any other does. That alone refused from none to 18%, by the seats at the time of the fault. The standing rate is now issued above the sold credit from the start. Nobody is refused.

**Cost.** Such a joiner keeps its short manifest after the outage. A reserve of whole seats for 330 s of departures would instead take 55% of the audience's money, with sessions of 10 minutes.

**Test.** `TestMembersJoinInAnOutageOfTheLedger`.
