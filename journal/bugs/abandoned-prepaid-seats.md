# Starts on an empty disk reserved the whole cap

Found by an independent model-run test of the budget's fixes.

**Symptom.** With a PoP without a gate, two edges with 25 `prepaid_seats` each started four times on an empty directory. Then 0 of 150 joiners were admitted, where a8c4d8d admitted all.

**Cause.** Each start abandoned the seats, which stay reserved for `budget.media_url_lifetime`, and the ledger issued new ones at once.

**Fix.** An edge's abandoned and current seats together cost at most twice its `prepaid_seats`. Nothing is released earlier, so the bill cannot rise. The same run now admits 149 of 150; the abandoned seats still take 100 of its 290 floors.

**Cost.** After a second empty disk, an edge has no prepaid seats until the first abandoned ones are released. No format changes.

**Test.** `TestEmptyDisksReserveAtMostTwiceThePrepaidSeats`.
