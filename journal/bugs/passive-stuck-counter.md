# A stuck counter under passive players passed for an idle PoP

**Found by** an independent model-run test of the budget. A counter that is updated each minute gave 105% of the cap, and one that stuck after a restart of the edges 117%.

**Cause.** Passive players report no use, so only the counter's earlier rate and the PoP's charges contradicted it. The first was 0 before the audience, and 15 times too high
after a batch. The second lacked the sessions of earlier edge processes.

**Fix.** A rise of the silent charges during the stall contradicts the counter too. The earlier rate is limited to what could have been spent, and its part beyond the charges is
assigned to unreachable processes for as long as they are liable.

**Fixed later:** [under 8 top rungs of such traffic](stuck-counter-without-reports.md).

**Cost.** If a PoP dies whose passive players joined at earlier edge processes, those processes' liabilities are not refunded until it returns. `MeterStall` has two new fields.

**Test.** `TestPassiveJoinersContradictACounterThatIsUpdatedInBatches`, `TestPassivePlayersOfRestartedEdgesContradictAStuckCounter`, `TestFewPassivePlayersContradictAStuckCounter`.
