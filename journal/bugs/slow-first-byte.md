# A module with over 1 s to each first byte changes its PoP again and again (open)

An independent model-run test of the connectors found it. With 1.1 s of latency for each request and two idle PoPs, three players returned to their previous PoP 11 or 12 times in 60 s, in each of four runs.
They fell to the lowest rendition, and stalled for at most 1 s. With 0.7 s, none returned.

**Cause.** A request without a byte after 1 s is the edge's sign of a path that delivers nothing. The session's buffer then refills, so its move counts as a success, and no backoff grows.

**Attempt.** The edge refused a return while the request was no older than the last download on the present path. In the one run, the returns fell to 2, but the players stayed on the lowest rendition, and hls.js stalled for
51 s. That stall was not traced. An admission must arrive within 1 s, which no poll on that link does, so a player that once needs one may wait for good. The change was dropped.

**Rejected.** The module could subtract the wait that it has seen on both PoPs. The same wait is the queueing of an overloaded region, from which the edge learns to lower its ceilings.

**Test.** `TestSessionWithASlowFirstByteStaysOnAPathThatDelivers`, the expected failure `slow-first-byte`.
