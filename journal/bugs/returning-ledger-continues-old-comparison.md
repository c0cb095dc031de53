# A returning ledger replaced the canary comparison with an earlier one

**Found by** an independent model-run test of the operator's tools. A ledger was down while a canary ended and another with the same share began. All ledgers then showed over 4,000 kbit/s for sessions that were limited to 730.

**Cause.** Mode and share alone identified a period. The ledger continued its stored one, which had more viewer time, and so won the exchange.

**Fix.** A period has the rank of the last change of mode or share, from the settings. A higher rank ends it, also on a ledger that missed the change.

**Cost.** The field `change_rank`. The settings keep the ranks of the last 1,024 changed fields, so a ledger that misses more changes than that can still join two periods.

**Test.** `TestLedgerThatMissedTwoChangesOfModeKeepsTheirPeriodsApart`.
