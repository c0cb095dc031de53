# A drain stops half-way

**Symptom.** On real processes, a PoP with 141 steered viewers was drained for a minute. The other standard PoP was empty, and had recovered from an outage 35 s before. 68 viewers moved in 9 s, 26 more only when their edge was killed,
and 44 were still there when the drain expired. No finding said so. `committed_dollars` was $0.49 of $0.50. Some minutes later, at $0.47, the same drain moved all 140 viewers in 16 s.

**Wrong guesses.** The rest seemed to be the viewers of whole pool members. We also suspected the pop-agent's estimate of a recovered PoP.

**Cause.** A PoP that has just recovered scores below a premium one. The dispatcher proposed the premium PoP, the guard refused that for lack of money, and the dispatcher never learns of a refusal. So it proposed the same move at every report.

**Fix** (6af2e6ee). A session remembers that its last proposal was a premium PoP and did not happen. Its next one in a drain is then a standard PoP, if one has a token.
`TestDrainedSessionTakesAStandardPathIfTheGuardRefusesThePremiumOne` checks the proposals. A later run on real processes did not show the symptom again.

**Not done.** `wasPremiumRefused` serves only drains. If the guard told the dispatcher of every refused move, no other kind of move could repeat one either.
