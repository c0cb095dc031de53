# A dip of the allowance cut frozen ceilings by two rungs

`steer fuzz` found it with seeds 203274 and 202573.

**Cause.** In seed 203274, an edge's limit fell by 38% for one round, and was above its charges again at the next report. The edge renewed ceilings that had 8 s left at a lower rung.
With fresh data they would have risen again. In a freeze they stayed there.

**Fix.** While no ceiling may rise and the charges exceed the limit, the edge leaves its own grant as it is until the renewal is due. That grant is already paid for, as after a lost reply.

**Cost.** Without fresh data or the ledger, a cut for money comes one report later.

**What stays.** In seed 202573, the reports return after 22 s, when the ceilings have expired and the ledger has lowered the allowance. The sessions hold their reduced step, and the first renewals
are cut below it: `frozen-cut-after-report-gap`. The fix was tried on it, and gave 9 violations for 6. Keeping a reduced step until it is due was rejected by reading: it would hold that money for up to 140 s while joiners wait.

**Tests.** `TestDipOfTheAllowanceCutsNoFrozenCeiling`. `TestSessionsKeepTheirReducedStepAfterAGapInAFreeze` is the expected failure.
