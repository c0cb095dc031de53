# The price of a floor

## The problem

A module's floor was reserved at the price of its present PoP. A gate admits a failover by itself only if the session's floor is paid for that PoP, and otherwise waits for an edge.
So where the standard providers' prices differed by 1%, the listed fallbacks were useless without an edge. Behind nginx and real gates, 81 of 180 listed fallbacks served nothing, and 26 of 90 sessions had none.

## Options

| Option | Result |
|---|---|
| The floor at the present PoP's price, and a purchase at each move to a costlier one | The bug. An outage of the edges stops the failover that it should survive. |
| List only fallbacks that cost no more | Rejected on paper. A viewer of the cheapest provider has none, and most viewers are there. |
| A tolerance of some percent at the gate | Rejected on paper. Its bytes are unreserved, and the bug returns beyond the tolerance. |
| The floor at the highest price of the listed PoPs | Rejected on paper. The list changes with each reply, so each change of it needs a seat, and a gate cannot tell which list was paid. |
| The floor at the highest price of all PoPs | Rejected on paper. Premium paths cost four times as much, so the cap would admit a quarter of the audience. |
| The floor at the highest standard price of the region | Chosen in 7457ed21. Players without the module already had that rule, so it deleted a case: `Topology.IsFloorPaid` is the one test for edges and gates. |

No option but the first and the last was built.

## What it costs

The reserve grows by the ratio of the highest standard price to the session's. Credit pays only for the part of a ceiling above the floor, so a session whose ceiling costs more than its floor commits the same as before.
Only seats cost more: at prices that differ by 25%, a cap that pays for nothing but floors admits a fifth fewer modules of the cheaper provider. These figures are computed, not measured.

A costlier standard PoP raises every floor of its regions, so the ledger refuses to add one that the cap cannot pay for. That first showed as a failing test of the dashboard, whose added provider cost five times the others (092a013c).
A premium PoP is still bought at the move, which is the known issue `premium_evacuation_waits_for_seats`.
An edge that always requests four times its floors as seats ends that wait in the test, where 34 viewers wait. But killed edges strand those seats: `TestRepeatedEdgeKillsDoNotStarveTheCeilings` spends 0.90 to 0.91 of the cap,
not 0.92 to 0.95, and its lowest bitrate falls from 636 to 501 kbit/s. It was not kept.
