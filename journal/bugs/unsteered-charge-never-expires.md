# The charge of a session without a grant stayed for up to 25 days

**Found by** an independent model-run test of the core, on real processes and without a fault.

**Symptom.** In shadow mode, four audiences with their own paths left without a last report. Two minutes later, 0 of 20 joiners were admitted, and `committed_dollars` was 123 to 133% of the cap.

**Cause.** A charge keeps its times in 32 bits. One that never got a grant had a ceiling that ended at stamp 0, which lies in the future on half of all dates. The limiter's tests start in the other half.
A time that nothing renews, such as a module's `lockedUntil`, also turned into a future one after 25 days.

**Fix.** A new charge starts with the present time in those stamps, and each change of a charge keeps them within 7 days. The same run now admits 20 of 20.

**Cost.** Five comparisons for each change of a charge; that was not timed.

**Test.** `TestChargeOfADepartedSessionIsFreedAtAnyDate`.
