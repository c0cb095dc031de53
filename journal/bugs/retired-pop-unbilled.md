# Passive players on a retired PoP dropped out of the books

**Found by** an independent model-run test of the budget. After a restart of the edges and the retirement of a PoP without a meter, the bill was 123% of the cap.

**Cause.** The liability of an earlier edge process was refunded once the PoPs in service were metered. Passive players cannot be moved, and played on from the retired one.

**Fix.** For `budget.media_url_lifetime`, that refund also waits for a PoP without a gate that was retired, or that the edge's regions no longer list.

**Cost.** If such a PoP sends no readings, a dead edge's liability is not refunded in that time, as before the retirement.

An independent model-run test of the fix measured 76% of the cap in the window of a rolling restart, against 96%. It also found that unused prepaid seats were held back, with no fault: 78% against 95%.
Those are now exempt. That misses the passive players of a process that used its seats and died before it reached the ledger.

**Tests.** `TestPassivePlayersOfRestartedEdgesStayChargedOnARetiredPop`, `TestRetiredPopDelaysNoRefundOfUnusedPrepaidSeats`.
