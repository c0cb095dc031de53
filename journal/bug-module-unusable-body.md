# The module stayed on a PoP that answered 200 with an unusable body

An independent model-run test of the connectors found it. With empty segments or a maintenance page from one PoP, hls.js ended with a fatal error, and the other players stalled. Stock hls.js failed over.

**Cause.** Any status of success completed a download, so nothing was reported. The module then routed the player's own failover back to that PoP.

**Fix.** An empty body, or one that starts as HTML, counts as a 404 for media and manifests on a pathway: it is reported and retried. After the retries the player gets the response, as it would without the module.
All four players then moved with no stall, under both faults.

**Rejected.** Requiring a known format. Encrypted segments have none, and a manifest request can be for an MPD patch or a remote period. A 502 would retry a segment that is empty at the origin for 10 s, not 1 s.

**Not covered.** Other garbage, and a body of which the player has already streamed a part. Only a stall reports those.

**Cost.** A segment that is empty on every PoP is delayed by 1 s, and reported as a missing one is.

**Tests.** `web/test/outages.test.js`.
