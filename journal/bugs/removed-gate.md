# The removal of a gate, or a PoP added after a restart, raised floors beyond the cap

Left open by the [check of a new PoP without a gate](appended-ungated-pop.md), and shown in the developer's tests.

**Symptom.** After the removal of the gates under 100 standard players, the ledger's model billed 300% of the cap. And after an edge's restart, its paused players were missing from that check.

**Cause.** The check skipped any change that removed a gate, and read only the sessions that running edges know.

**Fix.** A removal needs money as a new PoP does. It also exposes passive players and gated playlists, so each edge reports those too. The ledger adds the rise of the floors
without a known session. A region's first PoP without a gate now scales the accounts of its stopped edge processes, so that no joiner takes that money after the check.

**Rejected.** A pending change, as for a lower cap: no grant can shorten a manifest, so nothing would end it but the audience's departure.

**Cost.** If a gate is already gone, the operator must raise the cap or wait to record that. A stopped process's floors count with the whole ladder, even those of modules, until they expire.
The removal of a premium gate is checked as if all the region's players without the module used that PoP. `EdgeStatus` and `LedgerRecord` each have a new field; records without it apply as before.

**Tests.** `TestRemovalOfAGateNeedsACapThatPaysForThePresentManifests`, `TestPopWithoutAGateReservesTheManifestsOfARestartedEdgesPausedPlayers`. They replace two expected failures that no
fix could pass: one proposed its settings past the admin API, and the other asked a new process for its predecessor's sessions.
`TestAcceptedRiseOfTheFloorsKeepsTheBillWithinTheCap` checks the bill after a removal, at the lowest cap that is accepted.
