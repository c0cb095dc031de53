# hls.js hung after the module had abandoned a low-latency part

An independent model-run test of the connectors found it, with no fault: 7 of 60 starts with parts of 1 s froze for good, and none of 42 without the module.

**Cause.** That of [the progressive stall](hlsjs-progressive-stall.md). hls.js hands each part of a fragment to its parser, but loads each with a new loader, and the module asked only its own loader whether data had been
delivered. The parser's answer for the earlier part came after the abort, and left hls.js in `PARSING`.

**Fix.** The abandonment of any part but a fragment's first resets the parser too, for audio as well. The finder's gated case had 0 frozen starts of 30, where it had had 5.

**Cost.** Such an abandonment also restarts the other track's download and reloads the playlists.

**Test.** `web/test/hlsjs.test.js`, on a model of the player. The race itself has no test in a browser.
