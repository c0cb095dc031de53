# One missing segment stalled hls.js with the module

An independent model-run test of the connectors found it. A segment that every PoP answered with 403, as S3 does for a missing file, stalled three players for 60 s of 70. With 404
for a video segment they stalled for good. Without the module they skipped it.

**Cause.** A 403 was [retried for 10 s](module-error-statuses.md) for each of the player's own retries. And hls.js skips a segment only after each of its levels has failed, but the module
turned every level above its limit into one that had failed already.

**Fix.** A 401 or 403 counts as a 404 once another request has succeeded after the first one. While hls.js handles an error, its highest level is the one within the limit.

**Refusals of all segments.** A second such test answered 403 for every segment for 7 s, and served the playlists. hls.js got the errors after 1 s, and stalled for 20 to 28 s.
While video and audio are both refused, the module now retries for 10 s again: three players stalled for 0 s. A stream without separate audio is not covered.

**Failed attempt.** Letting only other media end the retries stalled players for 5 to 17 s on one missing video segment, in place of at most 1 s.

**Cost.** A segment that is missing with 403 in both video and audio stalls for 7 to 8 s, in place of at most 1 s. If a PoP refuses only one track's segments and the edge's move takes over a second, the player sees an error, as it does without the module.

**Tests.** `TestHlsJsSkipsAMissingSegmentBelowItsTopRendition`, `web/test/outages.test.js`.
