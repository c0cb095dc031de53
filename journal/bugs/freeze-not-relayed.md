# A ledger did not pass on a freeze that it had missed

Found by an independent model-run test of the operator's tools.

**Symptom.** Only one region's edge got a freeze, while the ledgers were down. Afterwards the status said frozen, and the other region's edge never was.

**Cause.** A ledger audited the orders in the nodes' statuses, but sent only its own.

**Fix.** It takes a newer order from a status. It has no cost.

**Test.** `TestLedgerPassesOnAFreezeThatOnlyAnotherRegionHas`.
