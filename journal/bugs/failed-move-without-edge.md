# A module stalled after a failed move while no edge answered (partly open)

It came with [the admission after gaps](module-gap-arrivals.md), and a model-run review of that change found it. a8c4d8d retried the new PoP without end, which could exceed its headroom.

**Cause.** An admission token covers 1 s. After that the module waited for another, although its previous PoP still counted it as a viewer.

**Fix.** A move names the previous pathway in `X-PREVIOUS` if that costs no more. If neither the new PoP nor an edge answers, the module goes on there at the floor, until 14 s after
that PoP's last answer. It has downloaded nowhere else, so this is no arrival.

**Second fix.** In the [trial on each player](../player-matrix.md), hls.js stalled for 21 s of 40. It waited for a playlist from the new PoP, and only a segment request led back. Any request that has
failed for 2 s does now. Six players then had no stall.

**Open.** If the previous PoP is dead or costs more, each request breaks a promise. At the new PoP it is an arrival that no token covers, and all players of one move would
make theirs when that PoP recovers. At a costlier one, the floor's reservation does not pay for the lowest rendition. Only a gate or an edge can permit either.

**Cost.** One more member in a module's replies for 15 s after a move.

**Tests.** `web/test/outages.test.js`, `TestMoveNamesThePreviousPathwayUnlessThatCostsMore`; `TestModulePlaysOnAfterAFailedMoveWhileNoEdgeAnswers` is an expected failure.

**Third fix.** A move names a costlier previous pathway too. The player has downloaded nowhere else, so its cost does not rise, and the meters count what its floor does not pay for. A dead previous PoP remains, as a
limit of the headroom promise in [the manual](../../docs/players.md#what-the-module-does).
