# The price of an unused PoP multiplied all floors

Found by an independent model-run test of the budget.

**Symptom.** A tenfold price for a premium provider that served nobody refused joiners, also after its rollback.

**Cause.** The edge multiplied every charge by the largest rise of any PoP, and only an echo lowered it again.

**Fix.** The edge prices each floor anew from the session's region, kind and manifest, in both directions. The ledger keeps its common factor until the acknowledgement; that factor now includes added PoPs and removed gates.

**Cost.** A session's state grows by about 24 bytes, with the other fixes of the floors. A dead edge's liability keeps the factor.

**Test.** `TestFloorOfASilentSessionFollowsTheCostsThatItCanReach`, `TestRollbackOfAPriceRiseRestoresAnIdleFloor`, `TestRemovalOfAGateChargesASilentSessionForItsManifest`.
