# Adopted floors were committed twice

Found by an independent model-run test of the budget.

**Symptom.** For 3 s after an edge stopped, `committed_dollars` was 109 to 112% of the cap.

**Cause.** The adopter reports a floor at once, and the issuer keeps it until the player's echo. The figure added both.

**Fix.** Edges report the floors that they borrow, and the figure counts them once, as far as they exceed the adopter's allowance. Allocation still counts both. A floor that an edge frees now stays charged until the ledger has answered, so that the adopter gets that money before a joiner does.

**Rejected.** Comparing only the final rates left 110%: the ledger grants the adopter its floors in later windows first.

**Cost.** A freed floor is reused one or two rounds later. The spend is rounded up to a micro-dollar in each round, so the figure can exceed the cap by that much.

**Test.** `TestAdoptedFloorsAreCommittedOnce`.

## After a restart of all edges

This case was [fixed later](committed-counts-floors-twice.md). A trial check of the figure in each second found it above 101% of the cap in 208 of 400 fuzz seeds. In most of them that was
only in the first seconds, from the simulator's initial audience, which plays before any grant. After a restart of all edges it reached 148%: the dead processes hold all the money, so the
new ones can issue no grant, no echo completes an adoption, and both keep the floor. The fuzzer's own sum of the bill and the edges' allowances stayed within the cap.

**Failed attempt.** Counting an adopted floor once also after its grant's reservation has ended lowered the model's 159% to 102%, and one seed's 148% to 117%, and left five other seeds at 113 to
133%. It can also understate the figure, since a running issuer may have freed that floor. It was not kept, and so the fuzzer does not check the figure.

**Test.** `TestCommittedSpendStaysWithinTheCapAfterAllEdgesRestart`.
