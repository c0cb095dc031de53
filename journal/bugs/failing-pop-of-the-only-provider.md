# A standard player stayed on a failing, drained PoP

An independent model-run test of the connectors saw the dead PoP named first for 60 s.

**Cause.** The edge left the move to the player's fallback of another provider, although there was none.

**Fix.** It waits for that only if the cohort has one.

**Cost.** None.

**Tests.** `TestStandardPlayerLeavesAFailingPopOfTheOnlyProvider`.
