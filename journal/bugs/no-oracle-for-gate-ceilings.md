# No oracle saw a gate's ceiling, and no ungated arrival was a violation

Found by an independent model-run reading of the tests' history.

**Fix.** `ExpectNoBannedGateRaises` derives each gate's ceilings from the edges' replies and pushes, in every whole-cluster test. Those tests also fail on any `ungated_excess_arrivals`, unless
they have both players without the module and a PoP without a self-run gate, which is the known issue `ungated-failover`.

**Test.** `TestPeersRaiseNoCeilingAtAGateDuringABan`. With an edge that never sets `ForbidsRaise`, it has 176 violations in a freeze and 182 without the ledger. Its stale variant does not find that bug.

**Limits.** `steer fuzz` does not run this oracle; 84 seeds passed in a build that did. The oracle assumes that every grant arrives, and judges none that follows an expired one.

**Failed attempt.** The test first had modules with sockets. `BalanceRequests` sent their reports to one edge while another pushed a cut, which a real socket cannot do, and three rose without telemetry.

**Review of `e110827`,** by a model that had not written it: the earlier check was wrong. A reply that repeats the path of its request is no move, and counted as one only if the player had failed over
meanwhile. Two records had 107 such replies in 602,000 exchanges. Judged as moves, they give one violation: an edge left a player on the forbidden PoP that it had reported.
