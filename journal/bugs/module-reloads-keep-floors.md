# Modules' playlist reloads kept departed viewers' floors reserved

**Found by** an independent model-run test on real processes.

**Symptom.** With reloads of 300 kbit/s and a cap of 100 floors, only 57 of 70 modules played minutes after a turnover of the audience.

**Cause.** The use that an edge reports lacked the reloads. The ledger took their bytes for those of players that reach no edge, and kept expired floors of 1.5 times their rate. [The floors include the reloads](reloads-in-floors.md) too, so each was reserved 2.5 times.

**Fix.** `estimateUse` adds the module's `com.kiwara-oh`, up to the highest rung, which is the most that an edge pays for. The same case now ends with 70 of 70.

**Rejected on paper.** Adding `encoding.reload_kbps` would overstate the use if the playlists are shorter, and so hide the players that reach no edge.

**Not covered.** Standard players report no reloads, so theirs still keep floors.

**Test.** `TestUseIncludesTheReportedManifestsOfAModule`.
