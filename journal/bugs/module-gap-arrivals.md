# Players came back from a gap without admission

Found by independent model-run tests of real players and of the connectors.

**Symptom.** After 25 s offline, or 30 s without a new segment, 5 or 6 players arrived at a PoP whose headroom was 2.

**Cause.** A waiting or failing request, and a starved player's playlist reload, counted as a download.

**Fix.** The module dates the last media request that a PoP answered, and asks for admission 14 s later. A retry, or a first request, at a new PoP that has never answered needs a new admission after 1 s.
Covering only retries failed: in an outage of both PoPs, moves for a failing playlist kept Shaka Player admitted, and 4 arrived for a headroom of 2. Sleep counts, by `Date.now()`.
Resuming players then waited for a dead PoP without headroom, which counted as working, while a recovered one counted as failing. They now probe the failing one.

**Cost.** In an outage of all PoPs, players retry only as fast as admission tokens permit. If the edges also die just after a move, a player without a gate
[can stall](failed-move-without-edge.md).

**Test.** `web/test/outages.test.js`. The test of a grant's steps now downloads throughout, since it had relied on a request that hung for 70 s.
