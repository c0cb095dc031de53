# A freeze, or the loss of the aggregators, kept the cap from lowering groups

**Found by** a model-run test of the core under load and faults.

**Symptom.** After a cut of the next window's cap, the bill was 259% of it.

**Cause.** A freeze held all ceilings, and without a summary the shard had no plan from which to derive the money's ceiling.

**Fix.** A cut needs only the ledger's terms, of any age. In a freeze it goes no further than the cap requires for the present audience.

**Test.** `TestLowerCapCutsGroupsWithoutAPlan` and `TestFreezeHoldsGroupsThatTheCapPaysFor`. The cases now bill 66 to 76%.

**Cost.** A freeze keeps each such cut until it ends.
