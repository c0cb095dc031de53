# Adopted floors were committed twice

Found by an independent model-run test of the budget.

**Symptom.** For 3 s after an edge stopped, `committed_dollars` was 109 to 112% of the cap.

**Cause.** The adopter reports a floor at once, and the issuer keeps it until the player's echo. The figure added both.

**Fix.** Edges report the floors that they borrow, and the figure counts them once, as far as they exceed the adopter's allowance. Allocation still counts both. A floor that an edge frees now stays charged until the ledger has answered, so that the adopter gets that money before a joiner does.

**Rejected.** Comparing only the final rates left 110%: the ledger grants the adopter its floors in later windows first.

**Cost.** A freed floor is reused one or two rounds later. The spend is rounded up to a micro-dollar in each round, so the figure can exceed the cap by that much.

**Test.** `TestAdoptedFloorsAreCommittedOnce`.
