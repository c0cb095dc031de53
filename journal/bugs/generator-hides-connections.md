# The load generator's players were easier than real ones, and amplified an overload

**Found by** a model-run test of the system's limits.

**Symptom.** At a stretched TTL, a connected player sent 2.2 reports per TTL. A joining module had one connection, and a real one has two.

**Cause.** The generator dropped a directive's TTL, closed the connection of an answered poll, retried a WebSocket without backoff, and took the close of an idle connection for a failure.

**Fix.** A viewer has a poll connection and a socket, and follows `web/player/connection.js`. It keeps a TTL until the next directive, and repeats a poll that crossed a close. The same case then
has 1.2 reports per TTL. It costs the generator a second file for each module that has just polled.

Two differences remain. The socket opens at the report after the poll's reply, not at that reply. A player that changes its edge closes its poll connection, which a browser might use once more.

**Tests.** `TestPollThatCrossesTheCloseOfAnIdleConnectionIsSentAgain` and `TestFailedSocketKeepsThePollConnectionAndDoublesTheBackoff`. Only the case on real processes checks the TTL.
