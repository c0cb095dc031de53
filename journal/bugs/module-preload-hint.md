# The module took a held low-latency part for a slow PoP

An independent model-run test of the connectors found it, with no fault. Shaka Player's ceiling fell to the floor, and it changed between two healthy PoPs three or four times in 90 s.

**Cause.** Shaka Player requests the part of `EXT-X-PRELOAD-HINT`, which the server holds until it exists. The module counted that wait as the download's age and duration. hls.js requests no such part.

**Fix.** The age of a hinted part starts at its first byte, or after one part duration without any. Like a chunked DASH segment, it measures the path only if it is late. Three players then made no move in 90 s, under the top ceiling.

Shaka Player's own estimate counts the wait too, so it plays the lowest rendition of such a stream, with or without the module.

**Cost.** A PoP that hangs on a hinted part is reported up to one part duration later.

**Test.** `web/test/sessions.test.js`.
