# The module stayed on a PoP that answered 200 with an unusable body

An independent model-run test of the connectors found it. With empty segments or a maintenance page from one PoP, hls.js ended with a fatal error, and the other players stalled. Stock hls.js failed over.

**Cause.** Any status of success completed a download, so nothing was reported. The module then routed the player's own failover back to that PoP.

**Fix.** An empty body, or one that starts as HTML, counts as a 404 for media and manifests on a pathway: it is reported and retried. After the retries the player gets the response, as it would without the module.
All four players then moved with no stall, under both faults, until the change below.

**Regression.** A second such test published one empty video segment at the origin. Twelve players made 30 moves, and both PoPs counted as failing.

| Attempt | Moves for that segment | Stall of hls.js on a PoP with only empty segments |
|---|---|---|
| No report once a second pathway has sent an unusable body | 27 | 0 s |
| Also none for an empty segment, until the other track has one or two segment durations have passed. Kept. | 0 | Up to 1 s |
| Also retry it silently for one duration | 0, but the renditions fell | 0 s |

**Two bad PoPs of three.** A third such test had both PoPs of one provider serve a web page. The second pathway made that the origin's fault, and 2 of 4 players ended with fatal errors beside the healthy one.
It now takes every pathway of the manifest. In one run of each fault, no player had a fatal error, and one empty segment still moved nobody. But the players kept returning to the bad PoPs, and with the web page dash.js
stalled for 16 s. That was not traced.

**Rejected.** Requiring a known format. Encrypted segments have none, and a manifest request can be for an MPD patch or a remote period. A 502 would retry a segment that is empty at the origin for 10 s, not 1 s.

**Not covered.** Other garbage, and a body of which the player has already streamed a part. Only a stall reports those.

**Cost.** On a PoP with only empty segments, Shaka Player stalled for 2 s and dash.js for 5 s before their move, where the finder had seen 4 to 19 s. A gap that the origin fills with empty segments of both video and audio is reported as missing ones are, and can move the players.

**Tests.** `web/test/outages.test.js`.
