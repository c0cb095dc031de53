# A slow meter kept the floors of other regions reserved

**Found by** an independent model-run test on real processes. It is a regression of 30442668.

**Symptom.** One region's PoP had a reading every 300 s. In another region, modules joined and left, and after two minutes all joiners were refused, although the cap paid for six times the audience.

**Cause.** `findUncomparedFloors` applied the oldest period of all PoPs to the expired floors of all edges.

**Fix.** The ledger sums the expired floors by edge. They wait only for the slow meters of the PoPs that the edge may use, or to which it has a closed path.

**Tests.** `TestSlowMeterKeepsNoFloorsOfAnotherRegion`, `TestSlowMeterKeepsTheFloorsOfItsOwnRegion`.
