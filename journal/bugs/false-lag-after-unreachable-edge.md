# A pause after an edge's outage was taken for a meter lag of 2 minutes

**Found by** `TestHalfTimeAndOverloadNearTheCap`, which spent 0.47 of the cap in three runs of three, against 0.61 on a8c4d8d. In the ledger's audit log, the bound of the
spend rose by 0.21 of the cap in one round, in which a PoP got `lag_ms` 120000.

**Cause.** The fix of [the gap in reports](false-meter-lag.md) lets unreachable edges explain metered bytes. For a candidate lag, it took their highest liability from the
candidate's period until now. So one outage explained every reading at every long lag, and those candidates collected no error. Paused players count as use until they
fall silent, so a half-time gave the true lag of 0 an error, and the longest candidate won. Its refunds were then withdrawn.

**Fix.** A candidate gets the liability of its own period (`findUnreachableRate`).

**Wrong guesses.** A stuck counter, and the meter's delay of 20 s. Neither reproduced it. Nor did the test world's pauses, in which a player stops reporting at once.

**Test.** `TestUnreachableEdgeExplainsOnlyTheBytesOfItsOwnTime` spends 0.96 of the cap, and 0.58 to 0.69 without the fix.
