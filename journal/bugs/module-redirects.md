# A redirected playlist bypassed the module

Found by an independent model-run test of real players.

**Symptom.** With a CDN that redirects to a cache node, HLS players downloaded without admission, reports or bucket.

**Cause.** The player resolves segments against the playlist's final URL, which matched no pathway.

**Fix.** `Pathways` remembers the last 64 redirected prefixes, and maps them back. Hiding the redirect from the player was rejected: it adds a round trip to each segment, and breaks redirects to another directory.

**Cost.** None measured.

**Test.** `web/test/sessions.test.js`.
