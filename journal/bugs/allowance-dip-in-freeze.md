# A dip of the allowance cuts frozen ceilings by two rungs (open)

`steer fuzz` found it with seeds 203274, 207262 and 202573.

**Cause.** In seed 203274, an edge's limit falls by 38% for one round, and is above its charges again at the next report. The edge renews ceilings that have 8 s left at a lower rung. Seed 207262 has a fall of 35%.
In seed 202573, the reports return after 22 s, when the ceilings have expired and the ledger has lowered the allowance. The first renewals are cut below the reduced step.
With fresh data these ceilings would rise again. In a freeze they stay there.

**Failed attempt.** While no ceiling could rise and the charges exceeded the limit, the edge left its own grant as it was until the renewal was due. Seed 203274 passed, and 202573 had 9 violations for 6.
But `TestStaleCeilingsOutlastTheEndOfABudgetWindow` then kept only 71% of the bitrate, where it requires 75%, so the change was undone.

**Rejected by reading.** Keeping a reduced step until it is due would hold that money for up to 140 s while joiners wait.

**Tests.** `TestDipOfTheAllowanceCutsNoFrozenCeiling`, as `allowance-dip-in-freeze`.
