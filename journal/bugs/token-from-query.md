# Shaka Player and video.js could not play --token-from-query

Found by an independent model-run test of real players.

**Symptom.** They requested URLs with a literal `{$token}`, and never started.

**Cause.** Shaka Player replaces no variable in `EXT-X-CONTENT-STEERING` or in the URIs of pathways. video.js gives its parser no playlist URL, so `QUERYPARAM` is never defined.

**Fix.** The module replaces the variables for Shaka Player. For the stock players, the playlist's first pathway is `.`, with relative URIs, which keep the PoP and the token of its own URL.
A conforming player leaves it at its first steering reply, and the module ignores it. All five players start, and the three that can be steered followed three drains with no stall.

**Rejected.** Naming that pathway `{$pathway}` would give conforming players each rendition twice in one pathway.

**Open.** The two stock players are not steered: a static playlist has no other way to carry a token to the edge or to another CDN.

**Cost.** One more pathway in the playlist, which must be served below the token's path.

**Test.** `TestPlayersTakeTheTokenFromTheQuery`.
