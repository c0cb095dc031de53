# A command set a cap below the prepaid seats

Found by an independent model-run test of the operator's tools.

**Symptom.** `steer cap` accepted a cap that did not pay for `prepaid_seats`. Edges that restarted without a ledger then billed 266% of it.

**Cause.** Only a file was checked, and before its cap was merged with the running one.

**Fix.** A command, a rollback or a merged file halves the seats until each cap pays for them, and says so. The cost is that a higher cap does not bring them back.

**Failed attempt.** Refusing such a cap left the higher one in force in an emergency, and broke the documented pending cap.

**Test.** `TestRunningCluster/ACapMustPayForThePrepaidSeats`.
