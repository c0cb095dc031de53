# The loss of an edge pinned cuts that a late poll had caused

`TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow` failed, with 0.851 to 0.948 of the bitrate for a limit of 0.95.

**Cause.** Behind a gate, an edge cut a module that polls to the lowest rung when its poll was 0.7 s late. Only the gate learned of that. Two things then made
the cut last:

1. A socket that opened next took the cut for its [arrival limit](arrival-limit-lost.md), and kept it for 11 s.
2. The next poll counted as a raise. While the allowance for reduced steps was full, it got the second rung, and later its old rung without a reduced step. If its edge
   died in between, the adopting edge held it at the second rung for 14 s. In one run, 8 of 371 modules fell from 4500 or 3000 to 730 kbit/s within 2 s.

**Fix.** The arrival limit ignores a cut that the player never took, and a late poll cuts only a player that depends on its gate.

| Change | Runs | Lowest share of the bitrate | Modules without a reduced step; the limit is 11 |
|---|---|---|---|
| Before | 1 | 0.851 | 12 |
| The arrival limit | 3 | 0.980 to 0.991 | 3 to 7 |
| Also the late poll | 3 | 1.002 to 1.005 | 1 to 4 |

**Cost.** A gate that substitutes renditions no longer lowers a polling module while its last mile is down. A module with a socket still gets that cut.

**Tests.** `TestLatePollCutsOnlyAGrantThatTheGateEnforces`, and the test above.
