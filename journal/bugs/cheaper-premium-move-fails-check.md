# A check forbade a move to a premium PoP that lowered the cost

**Found by** a model-run repetition of `TestGatedPlayersUnderFaults`, in one run of 23.

**Symptom.** 6.1 s into an outage of the ledgers, a module resumed after a pause. It held 4,500 kbit/s on a standard PoP, and got 365 kbit/s on a premium one at four times the price.

**Cause.** The check forbade every move into the premium tier without the ledger. [The promise](../../docs/guarantees.md#budget) is that no ceiling or cost rises, which `limitMoveCost` enforces, [now also for a resumption](resumption-enters-premium-without-ledger.md), and this cost fell by two thirds.

**Fix.** The check compares price times ceiling. A move whose reply has no ceiling is still a violation. This accepts records that the old check refused. The product is unchanged.

**Test.** The failed run's record passes. The alteration `PremiumMoveCostsAThirdMore` must fail in every run with an outage of the ledgers.
