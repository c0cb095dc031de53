# An expired target bitrate cut the ceilings on a premium PoP

**Found by** a model-written load of 2,000 players. 2.5 s after a loss of the ledger, sessions on a premium PoP fell from 7800 to 2000 kbit/s, 2 of them in a cohort without fresh data.

**Wrong guess.** We blamed the edge's throttle, which has [a bug of its own](ledger-loss-after-demand-dip.md). But the run spent under 1% of its cap, and all three edges cut within 45 ms of one batch.

**Cause.** The ledger's target bitrate expires with the oldest measurement behind it, which can be before the budget counts as unconfirmed. The planner then took the leases' highest ceiling for it, which is at most the top
rung. So a PoP at four times the price got a target of 1950 kbit/s. The edges applied it, and could not undo the cut without the ledger. In a simulation with all viewers on premium PoPs, a pause of the aggregators for
5 to 7 s before the loss took the mean bitrate from 5325 to 2075 kbit/s.

**Fix.** The planner infers the lowest target that explains the ceilings of all paths, each times its price ratio. The simulation then keeps 99% of the bitrate.

**Tried.** Without the ceilings of holds, a pause of 8 or 9 s, after which all leases are holds, still cost 15%. Holds now count if there is no other lease.

**Tests.** `TestLossOfTheLedgerKeepsTheCeilingsOnAPremiumPop`, `TestPopTargetsOutlastTheLedgersTarget`.
