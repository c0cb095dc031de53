# Paused players hid the spend of players that reached no edge

**Found by** an independent model-run test on real processes.

**Symptom.** 90 modules lost their route to the edges and played on, while 10 standard players paused for 60 s and went on polling. The bill was 112% of the cap.

**Cause.** An edge counted a paused player at its bitrate, which explained the modules' bytes, so the ledger released their floors. The differences of all PoPs were summed, so overstated use on one also hid bytes on another.

**Fix.** A player that reports a pause counts with 1 kbit/s until its next measurement. Only each PoP's positive difference counts.

**Still open** as `overstated_use_releases_floors`: players on the same PoP that poll, download less than their bitrate, and report no pause. The reports and readings then equal those of an audience
whose silent players have left, as `TestOpenIssuesGiveTheLedgerTheMessagesOfAnotherRun` shows message by message. Keeping the floors in both cases would refuse joiners with no fault.

**Failed attempt.** Letting only the modules' reports explain bytes kept the cap in that case. But with a correct meter, 10 standard players and modules that joined and left, it admitted none of the sixth
audience's 50 joiners (`TestJoinersReplaceDepartedPlayersBesidePassivePlayers`).

**Tests.** `TestReportedPausesHideNoSilentPlayers`, `TestUnreportedPausesHideNoSilentPlayers`, `TestPausedPlayerHasNoUseUntilItsNextMeasurement`.
