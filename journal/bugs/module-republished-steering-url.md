# An MPD with a new steering URL ended the module's session

Found by an independent model-run test of real players.

**Symptom.** DASH viewers who had outlived their playback token stopped for good when the MPD was published with another `--steering-url`.

**Cause.** The module found its sessions by steering URL. The new URL started one without the signed state, which asked for admission with the expired token.

**Fix.** The playback token identifies the session. The new URL's edge gets the polls if the earlier ones fail.

**Cost.** None is known. A session without a token is still found by its URL, and joins again.

**Test.** `web/test/sessions.test.js`.
