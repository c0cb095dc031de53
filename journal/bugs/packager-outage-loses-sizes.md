# A brief outage of the packager gave an oversized segment two URLs

**Found by** a model-run test of DVR windows under random faults: 3 segments in 30 outages of 0.5 to 3 s.

**Cause.** An edge made its three requests for a size within 0.2 s, and then took the segment for a normal one for good. An edge that asked before or after the outage listed it from a lower rendition.

**Fix.** The last request waits, for up to a minute, until the packager has served the playlist again.

**Cost.** A segment whose `HEAD` fails by itself is listed one read of the playlist later, which changed some recorded transcripts of the renderer.

**Test.** `TestBriefOutageOfThePackagerKeepsTheSizeOfASegment`.
