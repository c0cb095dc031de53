# One viewer filled an edge's memory

Found by a model-run test of the clients and connectors.

**Symptom.** 30,000 requests for `stream-NUMBER.m3u8` with long numbers took an edge from 37 to 660 MB, and raised `playlists_unshared`.

**Cause.** The stream map matches any number, and each URL was cached with its error.

**Fix.** Only the numbers that the session API gives are cached. Another is read for its one request, at most 32 at a time, since an earlier ladder may have it, and its 404 is no finding. The same run goes from 41 to 43 MB.
What a packager feeds is bounded too: the sizes of segments are kept with their playlist's window, at most 8,192 of their requests wait, and variables add at most 32 MiB to a playlist.

**Cost.** Each request for such a number still reaches the packager, as one for any missing file does.

**Tests.** `TestRequestsAndSegmentsGrowNoCache`, `TestVariablesExpandToABoundedSize`, `FuzzPlaylists`.
