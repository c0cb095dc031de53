# A fee that held for 5 s was charged for a whole window's log

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a fee per request had been raised a hundredfold and rolled back, `steer spend` and `steer invoice` showed 482 to 487% of the bill.

**Cause.** All lines of a window paid its highest fee. Only the price per GB was dated.

**Fix.** Both are dated by one function. The lines are divided among the fees as their bytes are.

**Test.** `TestLogLinesPayTheFeeOfTheirTime`. On real processes, `steer spend` now shows 101%. The fix costs nothing.
