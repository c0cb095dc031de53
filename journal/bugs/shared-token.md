# A playback token serves up to 16 players (open)

**Found by** a review of the project's own journal.

**Cause.** Any edge or gate verifies a token by its signature alone. Each player downloads for itself, so an edge that sees a second one gives it a grant and a floor of its own.

**Tried.** With `MaxTabCount = 1`, a token has one reservation. But one that plays at three gates is then charged once (`TestSessionAtSeveralGatesAtOncePaysForEach`), which can exceed the cap,
and a viewer's second tab loses its ceiling (`TestSecondTabKeepsTheHeldCeilingOfTheFirst`).

**Open.** An edge cannot stop a player that has its media URLs, so it must reserve that player's floor. A list of revoked tokens at every gate was not tried.

**Test.** `TestSharedTokenHasOneFloorReservation`, as `shared-token`.

This is now a limit in [the manual](../../docs/integration.md#tokens), and its test asserts it. Revocation is a feature that nothing promises.
