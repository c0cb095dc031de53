# An adopter without money released too much of its peer's liability

Found by `steer fuzz`, in seeds 8840, 19921, 22725 and 25369 of 25,000.

**Symptom.** The liability of an unreachable edge fell to 0 while sessions that no peer had adopted still held its grants. The ledger could give their money away, so the bill could exceed the cap.

**Cause.** `Adoption.LastingRate` is what the issuer has charged after its first period, usually the grant's reduced step. `finishTransfer` computed it with the adopter's periods.
An adopter whose charges exceed its allowance has a first period that has already ended, so it reported the whole ceiling. In seed 22725, the ledger released 279 units for sessions that had been charged at most 205.

**Fix.** The adopter takes the step that the grant has at the latest time at which the issuer's first period can end.

**Cost.** None for an adopter with money. Otherwise less of an unreachable edge's money returns.

**Test.** `TestReleasedLastingRateIsIndependentOfTheAdoptersAllowance`, and the four seeds in `failedPlans`.
