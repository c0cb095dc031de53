# Shaka Player and video.js could not play --token-from-query

Found by an independent model-run test of real players.

**Symptom.** They requested URLs with a literal `{$token}`, and never started.

**Cause.** Shaka Player replaces no variable in `EXT-X-CONTENT-STEERING` or in the URIs of pathways. video.js gives its parser no playlist URL, so `QUERYPARAM` is never defined.

**Fix.** The module replaces the variables for Shaka Player. The stock players stay a known issue: a static playlist has no other way to carry a token to the edge or to another CDN. Relative URIs for
the serving PoP would let them start unsteered, but give conforming players each rendition twice.

**Cost.** None.

**Test.** `TestPlayersTakeTheTokenFromTheQuery`.
