# A cast played a manifest that nobody had paid for

Found by an independent model-run test of the budget.

**Symptom.** 20 of 100 mobile module sessions were cast to televisions on PoPs without a gate: 124% of the cap.

**Cause.** A module gets the whole ladder and reserves the lowest rung. The television has the same URLs and no module.

**Fix.** Only in part: where a standard PoP has no gate, a module's manifest ends at its device's highest rung. The same run now bills 93%.

**Rejected.** On paper: no reply can stop a player on such a PoP, so a full fix has to reserve every module's manifest, which gives up what the module gains.

**Cost.** A cast is limited to the sender's rungs there. Enough casts still exceed the cap: `cast_without_gate`.

**Test.** `TestManifestOfAModuleEndsAtItsDeviceWithoutAGate`, `TestCastWithoutAGateStaysWithinTheCap`.
