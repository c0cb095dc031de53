# Casting a module session can exceed the cap

An independent model-run test of the core cast 20 of 100 sessions on PoPs without a gate, and the bill was 124% of the cap.

**Cause.** A module's manifest has the whole ladder, and only its lowest rung is reserved. The television takes no ceiling.

**Open.** The television has the manifest and the URLs before any edge hears of it, so no reply can limit it. Only a reservation of the whole ladder for every
module would cover that, at 12 times the floor in the test. The backend can open a standard session for the television.

**Tests.** `TestCastOfAModuleSessionNeedsNoMoreMoneyThanItHas`.
