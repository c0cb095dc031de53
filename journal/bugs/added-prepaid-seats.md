# The seats of a new edge took money that was committed

Found by an independent model-run test of the budget.

**Symptom.** An edge that was added to a full cap, and cut off from the ledger, billed 133% of the cap.

**Cause.** New settings reserved the seats whether or not money was free, and the edge read them from its settings.

**Fix.** Rounds reserve the seats, which compete with the joiners for free money, and the edge uses only what it has stored. A peer that adopts a session from the seats releases its floor from them. The same run now bills 89%.

**Cost.** Under a full cap, new seats wait. Settings records and rounds have `defers_prepaid`; those without it apply as before.

**Test.** `TestAddedPrepaidSeatsWaitForFreeMoney`.
