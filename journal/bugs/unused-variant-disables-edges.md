# An unused variant with a long DVR window made nginx drop every edge, and changed its URLs

**Found by** two model-run tests of shared playlists behind the generated nginx.

**Symptom.** With a window of 1 h and a `HEAD` of 30 ms, four requests for an unused variant made nginx log `no live upstreams` for 10 s. 7 of another viewer's 20 reloads came from the standby. Without a standby, 8 came from the packager, with no ceiling.
The viewer who switched to that variant got its first playlist from the standby, and 75 to 78 of those URLs changed at the next reload.

**Cause.** The sizes were read at a playlist's first request, so all edges and the standby lacked them together. The edges answered 503, which nginx counts as a failure, and the standby lists unread sizes as normal ones.

**Fix.** A server reads all video variants of a stream in use, one at a time, from 5 s after a request. No URL changes in the same run. That also spares an unused variant the 507 behind a slow packager.
An edge that has served playlists for 30 s without a 503 for sizes answers 500, which sends only that request to the standby.

**Cost.** The packager gets the requests for every variant of a stream from each edge that serves one of them: a `HEAD` for each segment, and each playlist once a second.

**Open,** as `first-viewer-of-a-dvr-stream`: the same happens to a whole stream that nobody has requested for a minute, and behind a packager that takes over 0.7 s, its first request still gets 507.
A 507 in place of unread sizes would stop all players for as long as a standby takes to read them, whenever it replaces the edges. Reading every stream of the maps costs each edge about 0.05 cores for each 4 h window.

**Tests.** `TestUnusedVariantOfAStreamInUseIsServedAtOnce`, `TestUnusedStreamGetsNo503FromAStartedEdge`, `TestFirstViewerOfAnUnusedStreamKeepsItsURIs`.
