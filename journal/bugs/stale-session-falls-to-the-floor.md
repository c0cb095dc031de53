# Under a tight cap, a session without telemetry fell to the lowest rung

**Found by** an independent model-run check of the clients' record, with windows of 180 s: 19 sessions fell from 2,000 or 1,100 to 365 kbit/s, while fresh cohorts played 1,550.

**Cause.** A throttled session keeps the ceiling that it has paid for until under one report interval is left. If money is too short for a reduced step, its next report then counts as one at the floor,
and without telemetry the rung that the throttle funds is a forbidden raise.

**Fix.** Such a session takes the funded rung while its grant still has the shortest lifetime of a ceiling left. The real run was not repeated.

A fresh session without the ledger may not rise either, and fell in the same way. `IsStale` is now set whenever no ceiling may rise.

**Test.** `TestThrottleTakesAHeldCeilingWithoutAReducedStepToTheFundedRung`: 730 kbit/s, where it was 365. In `TestHeldCeilingsFallByOneRungWhileCreditIsShort`, 39 falls to the floor became 0.
