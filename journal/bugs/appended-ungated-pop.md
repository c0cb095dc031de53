# Appending a PoP without a gate refused every joiner

Found by an independent model-run test of the budget's fixes.

**Symptom.** 60 standard players were behind gates when a standard PoP without one was appended. Then 195% of the cap was committed, and 0 of 10 joiners were admitted. a8c4d8d admitted all.

**Cause.** Since [unlisted pathways are paid for](unlisted-pathway.md), a standard player reserves its manifest while its region has such a PoP. These had the whole ladder, and playlists that lacked the PoP.

**Fix.** A poll over HLS names its playlist's PoPs. If none is a standard one without a gate, the session keeps its gated floor. The loss of a gate still raises it.
With `pops` in the players' first URL, as `steer manifest` writes it, the same run now commits 57% and admits all 10.

**DASH.** A player reloads its MPD, so it gets the PoP once `steer manifest` lists it, and dash.js takes it unasked. Its floor has to rise, or that spend is unreserved as before.
The same holds for a playlist without `pops`. Nothing can shorten a manifest that a player already has.

**Second fix.** So the change itself must not be committed. Each edge reports, by region, what its sessions would have to reserve, and the ledger's leader refuses the change
if that and the present floors exceed the cap. The removal of a gate is exempt, since it may record a fact.

**Cost.** Such a PoP cannot be added under a large DASH audience without a higher cap, nor while an edge of its region is down. The count is a second or two old.
A [later fix](removed-gate.md) ended the exemption, and added the paused players of a restarted edge. The sweep reads each session's charge; that was not timed.

**Tests.** `TestAppendedPopWithoutAGateRaisesNoFloorOfAPlaylistThatLacksIt`, `TestFirstUngatedPopNeedsACapThatPaysForThePresentManifests`. An expected failure
required that the floor of a DASH player stay, which would leave its spend unreserved. `TestAppendedPopWithoutAGateRaisesTheFloorOfAnMPDAsItsStatusSaid` replaces it.
