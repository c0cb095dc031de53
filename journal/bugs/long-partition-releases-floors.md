# A site that was cut off lost its floors after five minutes

Found by an independent model-run test of the budget.

**Symptom.** An edge and its pop-agent were cut off, and their players played on. After 6.5 min joiners elsewhere got their floors, and each window billed 123 to 130% of the cap.

**Cause.** The ledger waited five minutes for a silent meter, and then read its silence as no spend.

**Fix.** The floors of an unreachable process are released only while all PoPs of its edge have readings to compare, or another process of that edge reports, or the edge has been removed.

**Cost.** Where a PoP has no meter, a dead edge keeps its floors until it is started or removed.

**Test.** `TestFloorsOfACutOffSiteStayReservedWithoutItsMeter`, `TestFloorsOfAKilledEdgeReturnWithoutAMeterOnceItRunsAgain`.
