# An added PoP became a fallback that nobody had paid for

Found by an independent model-run test of the budget.

**Symptom.** A PoP at four times the price was added, and the old one died: 135% of the cap.

**Cause.** Replies listed every standard PoP to a session whose grant covered its manifest at any price.

**Fix.** New settings raise the floors. While those exceed the allowance, the edge neither lists a costlier PoP nor moves a player without the module there.

**Cost.** In that state, viewers of a dead PoP stall if only costlier ones are left.

**Test.** `TestCostlierFallbackIsOfferedOnlyOnceItIsPaid`.
