# Passive players keep the floors of departed players reserved

**Found by** an independent model-run test on real processes.

**Symptom.** Passive players on a PoP without a gate spent 46% of the cap's rate, and modules joined and left. After two minutes, every joiner was refused.

**Cause.** Passive players report no use, so their bytes are unexplained, and keep expired floors of 1.5 times their peak reserved.

**Open** as `passive_spend_keeps_floors`. Deducting the passive players' floors from those bytes is unsafe, and was not tried: nothing shows that a passive player has paused, so its floor would explain
the bytes of players that reach no edge. That is how [paused players](bug-paused-players-hide-floors.md) led to a bill over the cap.

**Test.** `TestJoinersReplaceDepartedPlayersBesidePassivePlayers`.
