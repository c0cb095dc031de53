# The removal of a gate was accepted without money for paused players (open)

**Found by** an independent model-run test of the core, on real processes with an emulated gate.

**Symptom.** 20 passive players paused behind a gate for 90 s. The removal of that gate was accepted, they resumed, and two windows billed 197% of the cap.

**Cause.** Behind a gate, an idle floor expires, because the gate asks for a new admission. The check of a change, and the edges' repricing, see only sessions that still have a floor.
A paused DASH player of a region that gets its first standard PoP without a gate is the same case, by the code.

**Failed attempt.** The edges kept each floor of a player without the module for `budget.media_url_lifetime`, also behind gates. The expected failure then passed. But with no fault and no change,
only 8 of 40 joiners replaced an audience that had left. No message tells a player that has left from one that has paused.

**Rejected.** Counting the expired sessions only in the check. It would refuse a PoP without a gate for a day after any large audience, also during an incident, and each restart of an edge would lose the counts.

**Tests.** `TestRemovalOfAGateIsCheckedAgainstPausedPlayers`, as `gate_removal_under_paused_players`. For the other direction, `TestJoinersReplaceDepartedPassivePlayersBehindGates`.
