# A surge finds few seats without the shards, or after the loss of the edges (open)

**Found by** model-run tests. Expected failures `few_seats_without_shards` and `seats_lost_with_edges`.

**Cause.** A seat has one holder, since two holders that cannot reach each other would both sell it. Edges hold 60% of the spare seats, for an outage of the shards, and the shards the rest, for a loss of the edges.
Nobody knows whether a dead edge has used its seats. So more seats for one fault are fewer for the other, and a larger surge exceeds any stock.

| Test | Trace |
|---|---|
| An audience triples without shards and ledgers | Its floors need another 20% of the cap's rate, and spare seats have 9%. In a window of 30 s the tokens take a fifth of the cap, and the rest pays for the ceilings of the same outage. |
| All edges die without the ledger, with sessions of 10 s | The dead edges had bought the shards' whole credit, so none of the standing rate can become seats until that expires. |

**Failed attempt.** Issuing the standing rate above the sold credit admitted the same 153 joiners in the second test.

**Not tried.** An edge that pays a floor from its credit. A floor outlasts the credit, so the ledger would have to reserve all sold credit in every later window.
