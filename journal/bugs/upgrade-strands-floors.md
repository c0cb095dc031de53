# The upgrade keeps the old edges' floors for the URL lifetime

Found by an independent model-run test of the budget's fixes.

**Symptom.** With a PoP without a gate and `budget.media_url_lifetime` unset, 43 of 150 modules were admitted after an upgrade from a8c4d8d. If the edges stopped first, 104 were.

**Cause.** An account of a8c4d8d does not say which of its floors cover a manifest, so all stay reserved for the lifetime, whose default is now 24 h.

**Decision.** The code stays, since an earlier release of those floors would leave paused players without the module unpaid. The changelog gives the cost and the upgrade step. The old account of an audience of modules equals that of as many paused players without one, so no rule can release only the first.

**Test.** `TestUpgradeReturnsTheFloorsOfTheOldEdgesModules` is the expected failure `upgrade_reserves_old_floors`.
