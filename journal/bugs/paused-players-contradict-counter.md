# Paused players made a correct counter look stuck

**Found by** a model-run review.

**Symptom.** In the ledger's model, three paused players stayed after a sold-out event. `meter_doubtful` named their PoP, and the departed players' floors kept 99.7% of the cap.

**Cause.** An edge counts a paused player with 1 kbit/s, and any use contradicted a constant counter.

**Fix.** The ledger takes an edge's use of a PoP as 0 if it is below the lowest rung.

**What remains.** As many paused players on one edge and PoP as the lowest rung has kbit/s still count as one that plays. So does a stalled player, whose reports are those of a player beside a stuck counter.

**Test.** `TestPausedPlayersDoNotContradictAConstantCounter`.
