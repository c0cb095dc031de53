# One missing playlist kept modules on the lowest rung, and marked healthy PoPs as failing

An independent model-run test of the connectors and the [trial on each player](player-matrix.md) both found it. [The retries of a manifest's 404](bug-shaka-playlist-404.md) had made it worse.

**Cause.** The module counted errors for each request, and refusals for all manifests together. The audio playlist's success reset the latter. The reported errors made the edge cut the ceiling,
so the player cancelled its request before the last retry. It never got the error, and asked again at each raise.

**Fix.** Both counts belong to the manifest, on any pathway, until it is served or for 60 s after its last refusal. Once the player has had that error, it gets each further one at once, and
that is in no report while other files are served. In the finder's case, all five players now play the next lower rendition with no stall, and no PoP counts as failing.

**Cost.** A playlist that only one PoP lacks stays unused if the edge has not moved the player after four errors.

**Test.** `web/test/outages.test.js`.
