# A costlier gated PoP committed more than the cap

**Found by** an independent model-run test of the check of raised floors. With standard players under a full cap, a new gated PoP at twice the price took `committed_dollars` from 98% to 140%.
When the old PoP then failed, all 40 viewers stayed on it. No bill exceeded the cap.

**Cause.** Such a player's floor has the highest standard price of its region. The check listed the changes that raise floors, each with its own sum from the edges, and lacked this one.
It also multiplied all floors by the highest rise of any price, so a higher lowest rung was refused together with a higher price that no floor had.

**Fix.** Each edge counts its sessions by `FloorClass`. The ledger applies `ComputeFloorRate` to each class under the old settings, the new ones, and the old ones with the new prices.
It checks the cap if the second exceeds the third. The three sums by case are deleted. A refusal says if higher prices or uncounted edges are part of its amount.

**Failed attempt.** An edge with an empty session table makes no pass, so it had no counts, and its spare floors counted at their highest rise. An idle cluster then refused every such change, on real processes.

**A regression,** found by an independent model-run test of the fix: the check no longer refused a change while an edge was stopped, and omitted that edge's prepaid seats. After the removal of a gate, those committed
more than the cap, and 0 of 10 joiners were admitted. They now count at their highest rise (`TestPrepaidSeatsOfAStoppedEdgeCountAtTheirHighestRise`).

**Cost.** A costlier standard PoP cannot be added under a tight cap without raising that. A higher rung that raises a manifest's floor is now checked too.
An unreachable edge no longer blocks the check: its floors count at their highest rise. `EdgeStatus` has one entry for each combination of region, channel, PoP and kind of player that has a session.
The sweep makes one map lookup for each session and second; that was not timed.

**Tests.** `TestAcceptedRiseOfTheFloorsKeepsTheBillWithinTheCap` gives each change the lowest cap that is accepted, and requires a bill of 80 to 100% of it. `TestChangeThatRaisesNoFloorBeyondItsPricesIsAccepted`,
`TestFloorsOfAnEdgeWithoutAStatusCountAtTheirHighestRise`, and on real processes `TestCostlierGatedPopNeedsACapThatPaysForThePresentFloors`.
