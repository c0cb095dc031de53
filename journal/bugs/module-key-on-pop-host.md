# The module requested a key from another PoP than its URL named

An independent model-run test of the connectors found it, with no fault. The key was on one PoP's host, outside `/s/TOKEN/`, and the session on the other PoP. hls.js and Shaka Player never started.

**Cause.** A pathway's prefix is its whole origin if the pathways differ in nothing else, so the module moved every URL of that host.

**Fix.** If the manifest's URLs have a token, the attempts for a key, subtitles or a thumbnail without one alternate between the pathway and the URL's own host.

**Failed attempt.** Always keeping that host broke a key URI with a leading slash, which every PoP serves: a second such test had Shaka Player stall for 27 s on the keys of a dead PoP. It now stalls for 0 s.

**Not covered.** Media without a token, such as an advertisement's, is still moved, so every PoP must serve it. Left on its host, it would keep the session active while its own PoP saw no request, and the return
would be an arrival that nobody admitted.

**Cost.** One failed request for each such key that only its own host has.

**Test.** `web/test/sessions.test.js`.
