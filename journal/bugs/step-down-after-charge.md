# A packed client stepped down after the end of its charge

Found by a model-run review of the budget.

**Symptom.** None on real processes.

**Cause.** The hold was shortened by a time of equal cost, so the last rungs fell after the paid period, and possibly into the next window.

**Fix.** It is shortened by the whole time that the step-down spends above the floor.

**Cost.** A packed client's hold is 2 s shorter than a module's at 4,500 kbit/s, where it was 0.5 s shorter.

**Test.** `TestStepDownOfAPackedClientEndsWithinItsCharge`.
