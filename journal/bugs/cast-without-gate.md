# A cast played a manifest that nobody had paid for

Found by an independent model-run test of the budget.

**Symptom.** 20 of 100 mobile module sessions were cast to televisions on PoPs without a gate: 124% of the cap.

**Cause.** A module gets the whole ladder and reserves the lowest rung. The television has the same URLs and no module.

**Fix.** Only in part: where a standard PoP has no gate, a module's manifest ends at its device's highest rung. The same run now bills 93%.

**Failed attempt.** Such a PoP asks nobody, and the television sends it the module's URLs, so only reserving every module's manifest is safe. A prototype charged modules as standard players.
With 50 casts the ledger's model then billed 79% of the cap, but admitted 36 of 100 viewers. In `TestOneUngatedProviderDoesNotShortenTheManifestsOfPassivePlayers`, which has no cast, it
refused 73% of the joins in place of none, and passive players fell from about 4,300 to 1,127 kbit/s. It was not kept.

**Cost.** A cast is limited to the sender's rungs there. Enough casts still exceed the cap: `cast_without_gate`.

**Test.** `TestManifestOfAModuleEndsAtItsDeviceWithoutAGate`, `TestCastWithoutAGateStaysWithinTheCap`.
