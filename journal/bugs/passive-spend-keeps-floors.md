# Passive players keep the floors of departed players reserved

**Found by** an independent model-run test on real processes.

**Symptom.** Passive players on a PoP without a gate spent 46% of the cap's rate, and modules joined and left. After two minutes, every joiner was refused.

**Cause.** Passive players report no use, so their bytes are unexplained, and keep expired floors of 1.5 times their peak reserved.

**Failed attempt.** Deducting the passive players' floors from those bytes admitted all joiners. But nothing shows that a passive player has paused, so its floor then explained
the bytes of modules that reached no edge: with passive players in [the test of pauses](paused-players-hide-floors.md), the bill rose from 93% to 126% of the cap.

**Open** as `passive_spend_keeps_floors`. Both audiences give the same reports and readings.

**Test.** `TestJoinersReplaceDepartedPlayersBesidePassivePlayers`.
