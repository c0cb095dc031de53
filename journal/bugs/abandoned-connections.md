# Dead connections kept players out of an edge for 12 minutes

Found by a model-run test of the limits.

**Symptom.** An edge with room for 1,000 connections had 900 players. Half lost their address without a FIN and reconnected. 350 of those 450 had no reply after 90 s.

**Cause.** At its limit, an edge evicted only connections that waited for a handshake. An established one lasted until the idle timeout of 11 minutes.

**Fix.** At its limit, an edge evicts the connections that have been silent longest, for at least 10 s, down to 95%. That includes WebSockets and the idle connections of net/http, but none with unread input or a request in progress.
All 450 now have a reply within 15 s. [The design](../full-edge.md) has the options.

**Cost.** A scan of all connections each second, and four times a second at the limit. There, a throttled background tab loses its connection, and needs a handshake when it wakes.

**Tests.** `TestServerAtItsLimitEvictsTheLongestIdleConnectionsOfEachKind`, `TestConnectionWithUnreadInputIsNotIdle`, `TestRequestInProgressIsNeverEvicted`.
