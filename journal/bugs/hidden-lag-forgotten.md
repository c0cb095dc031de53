# A new ledger leader forgot a meter's hidden lag

**Found by** an independent model-run test of the budget. The bill was 115% of the cap after a graceful restart.

**Cause.** The detector returned to a lag of 0 on a tie, and an empty history is a tie.

**Fix.** Only evidence changes a lag: a better fit, or a reading that has caught up. An inherited lag stands until the leader knows the use at the readings' time.

**Cost.** Not measured. A false lag now lasts longer, and costs the charges' margin for its length.

**Test.** `TestHiddenLagSurvivesChangesOfLeader`, `TestMeterThatCatchesUpHasNoLag`.
