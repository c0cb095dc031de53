# The ledger forgot money that it had issued

**Found by** a model-run test of the budget on real processes, and a model-run review of its code. All players had the module, and all meters were true.

| How it showed, as a share of the cap | Cause | Fix | Bill afterwards |
|---|---|---|---|
| Joiners in a cut-off site billed 107%. | Their seats were reserved, but charged to no PoP, and limited by the peak of the floors that report. Those of a cut-off shard ended with its account. | Unreachable seats count as spend. When they expire, they become floors without a PoP, which count until the meters have passed that time. | 94% |
| A cut-off edge admitted joiners after the ledger had closed its shard's account: 104%. | Each reply renewed its seats. | They end 75 s after the slice. | 91% |
| Edges and their shard's leader died behind a late meter: 110% at 5a9f0395, and 93% in one later run. | Their sales were soft state. | The shard's record has them, by PoP. | 71% |
| After 580 s without the ledger: 112%. | Only the last 343 s were charged. | The whole outage is charged: the last sales until the slices' end, and then the floors and manifests. | 80% |
| A new leader of the ledger counted 397 of 425 passive players, in the model world. | Arrivals were acknowledged each round, and stored every 10 s. A reply also acknowledged those that followed its round. | Each round stores the arrivals since the last summary, and only those are acknowledged. | |
| Paused players returned after joiners had replaced them: 102 to 105%, in the model world. | The first reports of a cut-off edge's joiners counted as returns, and released the paused floors. Only arrivals within 10 s restored them. | Joiners that no report has matched after 10 s, and the seats of a replaced edge, restore the returns of the last 95 s, with their original end. | 92% |

**Tests.** Those of `issued_spend_test.go`, `TestStoppedEdgeHoldsNoCredit`, and `TestJoinersOfACutOffEdgeReleaseNoFloorsOfPausedPlayers`.

**Cost.** Behind a late meter, seats that nobody took count as spend until it has passed them. That is why the third case leaves 29% of a window of 6 minutes unspent, with a meter that is 15 minutes late.
An edge that returns within 140 s gets its unused seats refunded. A shard's record has up to one more sum for each PoP, and so has a round.

Three older double counts were removed to pay for that. A silent edge's ceilings and its room for raises now count for 14 s, not for as long as its reduced steps and its pool. A stopped edge gives up its unsold credit.
Neither noise nor sessions that report again count as a failover to a late meter. That also fixed `TestBitrateRecoversFromEdgeFaultsWithAnUnmeteredPop`.

**What failed.**

- Charging the seats until every PoP had a reading. An unused premium PoP without a meter then cost 5% of a window after the death of one edge. Such a PoP now prolongs only the reserve.
- Taking a counter for stuck while any grant was sold for its PoP. The remembered sales of dead edges then kept their whole pools counted beside an idle premium PoP, in fuzz seed 647. Only sessions that report, or that are still missing, do so now.
- Counting the demand that dead edges' credit leaves unpaid as a surplus for spare seats. The edges held 41 to 45% of the credit that they could use in fuzz seed 95904, and 48% before. That demand is no surplus now, and the seed passes.
  Seed 1597, with windows of 30 s and meters a minute late, then began to show `repeated_kills_strand_credit`, and is open.
- Restoring a paused floor for the current idle length. The joiners had shortened that, and the bill was 102%.

**Not covered.** Passive joiners of an edge that is cut off, and then replaced within 75 s, are unknown until a meter shows them. If a PoP has never had a meter, floors without a PoP count only up to the peak of those that report.
