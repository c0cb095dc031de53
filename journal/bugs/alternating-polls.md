# A player whose polls alternate has a floor at each edge

Found by an independent model-run test of the budget. a8c4d8d has it too.

**Symptom.** Each poll of 80 standard players without a gate reached a random one of 3 edges. About 120% of the cap was committed, and 50 to 54 were admitted. With a random edge at 10% of the polls, all were.

**Cause.** An edge returns a floor only after the [adopter's has been recorded](double-floor-after-join.md), and the session's old ceiling has ended. Such a player is back before that.

**Failed attempt.** Every change of edge became a transfer, and a return no longer cancelled the release. Both edges still had the floor after 59 of 60 polls. With 2 to 4 polls at
each edge, a player that then paused had no floor at its last one, so the bill could have exceeded the cap. A fix needs one edge that owns the floor while others renew the grant.

**Test.** `TestSessionThatAlternatesBetweenEdgesHasOneFloor` is the expected failure `alternating_polls_reserve_twice`.
