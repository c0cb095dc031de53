# The module requested a key from another PoP than its URL named

An independent model-run test of the connectors found it, with no fault. The key was on one PoP's host, outside `/s/TOKEN/`, and the session on the other PoP. hls.js and Shaka Player never started.

**Cause.** A pathway's prefix is its whole origin if the pathways differ in nothing else, so the module moved every URL of that host.

**Fix.** A key, subtitles or a thumbnail without a token keeps its URL, if the manifest's URLs have one. The bucket still pays for it.

**Not covered.** Media without a token, such as an advertisement's, is still moved, so every PoP must serve it. Left on its host, it would keep the session active while its own PoP saw no request, and the return
would be an arrival that nobody admitted.

**Cost.** Such a key does not follow a move off a dead PoP until the playlist names another URL, as without the module.

**Test.** `web/test/sessions.test.js`.
