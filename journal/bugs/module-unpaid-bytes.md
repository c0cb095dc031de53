# Aborted requests and parser reads were free

Found by an independent model-run test of real players, and the project's own list of gaps.

**Symptom.** A held rewind key made the PoPs send 11.9 times the grant. Shaka Player's HLS parser read about three segments for each start, uncharged.

**Cause.** The bucket counted only received bytes, of segments that the player assigned to a stream.

**Fix.** A cancelled attempt is charged for the rest of its response, or on a path known to be slow for what can be in flight. A first version charged a slow path as much again as it had
delivered, which held the limit down after an abandonment. Parser reads, subtitles and keys on a pathway are charged. The ratio is now 0.72.
Three reads of the top variant emptied a new bucket, so Shaka Player now loads an HLS playlist with the lowest.

**Cost.** After rapid seeks a viewer waits for the bucket; not measured.

**Test.** `web/test/sessions.test.js`.
