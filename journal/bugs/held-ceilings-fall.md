# Ceilings fell by several rungs while they could not rise

An independent model-run test of the edges saw it in a freeze behind a balancer and at a report interval of 500 ms. Reruns and the new oracle check showed three
more causes.

**Cause.** An edge limited a session by its own expired grant, although a later one had replaced it. It renewed by the interval, not the TTL, and after the time
from which it counts a ceiling as expired. It took polls at a peer for an outage of the player, and cut on a buffer inferred from old data.

**Fix.** A later grant replaces the edge's own, renewals precede that time, and neither silence behind a balancer nor an old inference cuts. A ceiling holds for at least the TTL + 3 s, whatever
`directive_hold` is. Then 0 of 60
players lost a rung in a freeze of 90 s.

**Tried.** After the first two changes, 2 to 8 of 60 players still fell to the lowest rung. We blamed the adopting edge's allowance, and kept adopted grants
longer; a trace then showed the cut for silence.

**Cost.** Behind such a balancer, a gate gets no early cut when a standard player loses its connection.

**Tests.** `TestCeilingNeitherRisesNorFallsWhileItMayNotRise`, `TestSocketKeepsAHeldCeilingAtAShortReportInterval`,
`TestPollsThatGoToAPeerAreNoOutageOfThePlayer`, `TestModuleKeepsAHeldCeilingWhileItReconnectsToRandomEdges`,
`TestCeilingsHoldWithoutTelemetryAndInAFreezeWhileEachRequestGoesToARandomEdge`.
