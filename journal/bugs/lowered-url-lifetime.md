# A lowered URL lifetime released manifests that were still valid

Found by an independent model-run test of the budget, in one run.

**Symptom.** Passive viewers had URLs for 1 h. Their edges restarted, and `budget.media_url_lifetime` was lowered to 30 s. The bill reached 118% of the cap.

**Cause.** The ledger released an ended process's manifest floors by the current lifetime.

**Fix.** Each grant records when its URLs expire, and the account keeps the latest such time. The run on real processes was not repeated.

**Cost.** A new field in grants and accounts. Lowering the lifetime no longer frees such floors, except those of a restore, of abandoned prepaid seats or of an earlier release, which have no such grant.
A session that still reported to a running edge got the new lifetime, which a [later fix](url-lifetime-cut-of-playing-sessions.md) ended.

**Test.** `TestLoweredURLLifetimeDoesNotReleaseTheManifestsOfAKilledEdge`.
