# Interleaved ranges of two segments mixed renditions

An independent model-run test of the connectors found it, with `--substitute`. The first range of each segment was of 400 kbit/s, and the second of 4,000.

**Cause.** A session remembered the rendition of only one segment.

**Fix.** It remembers 16, from the arrival of a range's request. A first range that arrives after a later one gets the same file too.

**Cost.** A new field in the session's state, of up to 15 paths, which is copied for each substituted segment. That was not timed.

**Tests.** `TestInterleavedRangesOfASegmentAreOfOneRendition`, `TestRestartedDownloadGetsTheNewCeiling`.
