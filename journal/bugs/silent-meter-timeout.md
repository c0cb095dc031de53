# A timeout freed the floors of players on a PoP whose meter had stopped

**Found by** a model-run review of the [fix for a site that is cut off](long-partition-releases-floors.md). In the ledger's model the bill was 146% of the cap.

**Cause.** After 5 min the ledger read a meter's silence as no spend, also for expired floors that this meter had so far kept reserved.

**Fix.** Edges report their expired floors by PoP. The allowance names the PoPs whose meters have stopped, and the edge keeps those floors. The same case bills 89%.

**Failed attempt.** Keeping them beside every counter that counts as stuck left 99.7% of the cap reserved for good after a full audience had left at once: the
kept floors are charges, and those were what contradicted the counter. Only a player's report now does.

**A regression of that fix,** found by an independent model-run test of it: a meter with a reading every 300 s counted as failed, so each departed viewer kept its floor for good, and 47 of 60 joiners
played. A meter that still delivers now has the timeout of 5 minutes again, with its risk (`TestSlowMeterReleasesTheFloorsOfDepartedPlayers`). The floors on a stopped meter still grow while its PoP takes joiners.

**Fixed later:** [a PoP that has never had a meter](never-metered-pop.md).

**Cost.** The floors of those who leave a PoP stay reserved while its meter is silent. `AllowanceRequest.expired_rates` and `Allowance.unmetered_pops` are new.

**Test.** `TestRunningEdgeKeepsTheFloorsOfSilentPlayersWithoutTheirMeter`, `TestFloorsOfDepartedPlayersWaitOnlyForTheirOwnMeter`,
`TestSilentPlayersOnAPopThatNeverHadAMeterKeepTheirFloors`.
