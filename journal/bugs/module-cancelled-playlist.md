# One missing playlist kept modules on the lowest rung, and marked healthy PoPs as failing

An independent model-run test of the connectors and the [trial on each player](../player-matrix.md) both found it. [The retries of a manifest's 404](shaka-playlist-404.md) had made it worse.

**Cause.** The module counted errors for each request, and refusals for all manifests together. The audio playlist's success reset the latter. The reported errors made the edge cut the ceiling,
so the player cancelled its request before the last retry. It never got the error, and asked again at each raise.

**Fix.** If a variant's playlist is missing again after that of another variant has been served, it is in no report, and its third error goes to the player.
In the finder's case, all five players now play the next lower rendition, and no PoP counts as failing.

**Failed attempt.** The first fix carried the counts of any manifest over its requests. An independent model-run test then refused the audio playlist for 11 to 20 s. hls.js got each error at once,
used up its retries, and stayed low or stalled for good. Only a playlist that another can replace may fail early.

**Cost.** A playlist that only one PoP lacks stays unused if the edge does not move the player at its first errors.

**Test.** `web/test/outages.test.js`.
