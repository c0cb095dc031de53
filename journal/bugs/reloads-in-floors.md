# The reloads in a module's floor exceeded the cap, and blocked failovers

Found by an independent model-run test of the [fix for modules on a DVR stream](module-dvr-stalls.md), which caused both.

**Symptom.** Setting `encoding.reload_kbps` under 70 playing modules took the bill to 128% of the cap. With that field and a tight cap, 50 of 70 modules stayed on a dead gated PoP,
although one without a gate had the same price.

**Cause.** The change raised every floor unchecked; so did the removal of the lowest rung. And a module reserved the reloads only on its present PoP, so that move needed new money.

**Fix.** Each edge reports the sum of its floors' prices by channel, and the [check of a change](removed-gate.md) refuses a higher floor bitrate that the cap does not pay for.
A module behind a gate also reserves the reloads if a standard PoP of its region has none, at no more than its own PoP's price.

**Rejected.** A move without the reloads would need a new flag in each grant, and would stall the module at the lowest rung.

**Cost.** Where `reload_kbps` is set and a region has both kinds of PoP, a cap admits as few modules as if none had a gate. The check counts the reloads of all sessions of the channel,
also in regions with only gated PoPs. It counts a lowest rung once, although a retry rate rises by a multiple of it.

**Tests.** `TestHigherFloorBitrateNeedsACapThatPaysForThePresentPlayers`, `TestModulesLeaveAGatedPopForAnUngatedOneUnderAFullCap`.
