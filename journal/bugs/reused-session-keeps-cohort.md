# A reused session escaped the overrides of its new cohort

An independent model-run test of the edges admitted an identifier again from another ISP, and got a forbidden PoP.

**Cause.** The edge kept a session's first region and ISP.

**Fix.** A session takes the cohort of each report.

**Cost.** None.

**Tests.** `TestSessionThatIsAdmittedAgainTakesItsNewCohort`.
