# After a rolling restart and a kill, grants lost their reduced step

**Found by** `TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow`, in which 1 to 12 of about 370 grants were short, with a limit of 11. Four copies on four busy cores had 46 to 289.

**Causes,** from a log of the money after each tier, and of each edge's pool.

1. An edge that stopped gracefully kept its seats. A seat has no end, so the ledger reserved them for the rest of the hour, for 75 s. Three restarts took 14% of the cap and the kill 10%, which left
   no room for raises, and slices of only 0.7 of the demand. Larger spare seats had made that matter.
2. An edge sold no reduced step beyond the first second in which its pool lacked any part of the demand. A lack of 2% at 70 s kept every session from its renewal, although all others were paid for that second.
3. A raise could shorten a step from 140 s to 40 s without waiting for the edge's next purchase.

**Fix.** A stopping edge gives up its seats in a final request. A second counts as covered from 90% of the demand. A module's raise waits for one report if it would shorten the step at all.
A twentieth of the room for raises lasts as long as a reduced step, so an idle edge can pay for its first grants and manifests. A joiner gets a reduced step, for no longer than an idle session keeps its floor.
The changes were measured only together. Two runs then had no short grant, and four on cores that were loaded until half of the downloads were late had 0, 0, 4 and 15.
The match stalls 1,021, 1,092, 1,402 and 1,527 ppm in seeds 1 to 4, against 937, 1,107, 1,416 and 1,503.

**Wrong guess.** The third cause was the suspect, and explains only single grants. The simulator has the first cause too, but its smaller floors leave 13% of the cap free, so it had no short grant.

**Not changed.** A killed edge still strands its seats, and any stopped one its credit. A grant that is issued while money is short has a shorter step, since nothing pays for a longer one.

**Tests.** `TestStoppedEdgeHoldsNoSeats`, `TestSessionWithoutAReducedStepDoesNotStopTheRenewalsOfOthers`, `TestFirstGrantFallsByOneRungIfNoEdgeAnswers`, `TestEdgePaysForTheManifestsOfAModuleWithoutAGate`.
