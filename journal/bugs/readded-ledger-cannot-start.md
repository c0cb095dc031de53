# A ledger that was removed and added again exited at every start

**Found by** an independent model-run test of replication.

**Cause.** The node looked itself up in its stored settings, which were those that had removed it.

**Fix.** It takes its role from the file, and runs unready until newer settings list it. Falling back to the file's settings was rejected: a removed edge would then use its prepaid seats.
No cost.

**Test.** `TestReaddedLedgerStartsOnItsDirectory`.
