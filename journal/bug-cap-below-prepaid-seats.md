# A command set a cap below the prepaid seats

Found by an independent model-run test of the operator's tools.

**Symptom.** `steer cap` accepted a cap that did not pay for `prepaid_seats`. Edges that restarted without a ledger then billed 266% of it.

**Cause.** Only a file was checked, and before its cap was merged with the running one.

**Fix.** Every change of the deployment is checked, as it would be committed. The cost is that such a cap needs fewer seats first.

**Test.** `TestRunningCluster/ACapMustPayForThePrepaidSeats`.
