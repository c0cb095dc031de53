# Wrong statuses for an expired token

An independent model-run test of the edges got 101 from the socket, and 403 from the collector for a viewer who played on at another edge.

**Cause.** The socket did not check the expiry. The collector cannot know of a renewal at a peer.

**Fix.** The socket answers 403. The collector drops the records and answers 204.

**Cost.** One call into the core for each handshake; not measured.

**Tests.** `TestExpiredTokenOpensNoSocketAndItsRecordsAreDroppedWithoutAnError`.
