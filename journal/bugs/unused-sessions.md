# A session that never plays takes headroom (open)

**Found by** the project's own load tests.

**Cause.** An edge spends the admission token when it opens the session.

**No fix keeps the headroom on a PoP without an admission gate.** Take a passive player that starts at once, and whose log lines are late or missing, and a session that has no player. For the 10 s of the window,
the edge and the pop-agent get the same messages about both. If they give the second one's token to another joiner, they do so with the first one's too, and the PoP gets more arrivals than its headroom.
The same holds for the first grant's money. A move that a player has refused likewise needs a token at each retry, because the player may follow any of those replies.

**Tests.** `TestSessionThatNeverPlaysTakesNoHeadroom`, as `unused-sessions`. `TestSessionsThatNeverPlayCostTheOthersLittle` bounds the cost.

This is now a limit in [the manual](../../docs/integration.md#tokens), and its test asserts it.
