# Without the ledger, modules at the lowest rung stalled on a dead PoP

**Found by** a model-run test of the budget on real processes. The other standard PoP cost 10% more. 40 s after the failure, 18 of 58 viewers were still on the dead one.

**Cause.** Without a confirmed budget, a move may not raise price x ceiling, and no rung is below the lowest.

**Fix.** A session whose path fails may take the lowest rung on any standard PoP. Its floor is already reserved at the costliest one's price, so committed spend does not change. Planned moves and premium PoPs are refused as before.

**Cost.** The bill of such a session rises by the difference of the prices.

**Test.** `TestModuleAtTheLowestRungMovesToACostlierPopWithoutTheLedgerOnlyIfItsOwnFails`.
