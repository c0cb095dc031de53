# web/failover.js failed players whose first manifest or segments were slow

**Found by** a model-run test of the clients, with real players behind `deploy/backend`.

**Symptom.** With the edges paused for 3.8 s as the viewers arrived, dash.js ended with error 25 and video.js with error 4. Without the file both played.

**Cause.** The timeout of 2 s covered requests that have no other pathway: the first manifest, which a backend or a gate may hold for 10 s, and the keys. dash.js also had no retry for its first MPD.
And each reply set the timeout anew, so a quick playlist undid the doubling that a slow segment needed.

**Fix.** Only segments, media playlists and reloads of an MPD have the timeout, in all four players. It follows the longest delay of the last 6 s.

**Tests.** `TestStockPlayersWaitForTheirFirstManifest` and `TestStockPlayersPlaySegmentsThatStartLaterThanPlaylists`. No test has keys.

**Cost.** A hung first manifest takes the player's own timeout. A second pathway that hangs within 6 s of the first takes 4 s to leave, even if it has answered a request.
