# A third edge released a charge that the second never had

Found by a model-run review of the budget.

**Symptom.** None on real processes; one attempt stayed under the cap.

**Cause.** An edge without the ledger adopts a session beyond its allowance. The next adopter took that session's charge out of the allowance anyway.

**Fix.** A grant is marked as borrowed until the ledger has acknowledged its issuer's adoption, and the adoption of such a grant releases nothing. A packed client echoes no flag, so its mark is the lowest bit of the hold time.

**Cost.** One bit of the playback state. If the second edge dies within two seconds of an adoption, it keeps that charge until its allowance ends. Not measured.

**Test.** `TestAdoptionReleasesNothingThatItsIssuerHadNotReported`.
