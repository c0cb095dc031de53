# An unused variant with a long DVR window made nginx drop every edge, and changed its URLs

**Found by** two model-run tests of shared playlists behind the generated nginx.

**Symptom.** With a window of 1 h and a `HEAD` of 30 ms, four requests for an unused variant made nginx log `no live upstreams` for 10 s. 7 of another viewer's 20 reloads came from the standby. Without a standby, 8 came from the packager, with no ceiling.
The viewer who switched to that variant got its first playlist from the standby, and 75 to 78 of those URLs changed at the next reload.

**Cause.** The sizes were read at a playlist's first request, so all edges and the standby lacked them together. The edges answered 503, which nginx counts as a failure, and the standby lists unread sizes as normal ones.

**Fix.** A server reads all video variants of a stream in use, one at a time, from 5 s after a request. No URL changes in the same run. That also spares an unused variant the 507 behind a slow packager.
An edge that has served playlists for 30 s without a 503 for sizes answers 500, which sends only that request to the standby.

**Cost.** The packager gets the requests for every variant of a stream from each edge that serves one of them: a `HEAD` for each segment, and each playlist once a second.

**A whole stream** that nobody had requested for a minute kept the bug, as did a standby that replaced the edges. A 507 in place of unread sizes had been rejected, because it would stop all players for as long as a standby takes to read them.
Reading every stream of the maps would cost each edge about 0.05 cores for each 4 h window. Now the edges tell the standby which streams they serve, it reads those in advance, and no server lists a segment whose size it has not read.

That costs the packager one more reader. The first viewer of an unused stream gets 507 on all variants but the lowest while the sizes are read: 1.4 s for 1,700 segments at a `HEAD` of 20 ms. So do all players if the standby has just started and no edge answers.
Behind a packager that takes 0.6 s, a new standby answers its third request in place of its second.

That first gave a 507 to every first request of a window of 15 or 60 segments behind Python's `http.server`, in 10 runs of 10: a burst of requests for sizes overflowed its listen queue, which the standby had hidden.
The workers for older sizes now start 20 ms apart, and those requests take at most 0.14 s.

**Tests.** `TestUnusedVariantOfAStreamInUseIsServedAtOnce`, `TestUnusedStreamGetsNo503FromAStartedEdge`, `TestFirstViewerOfAnUnusedStreamKeepsItsURIs`, `TestStandbyListsALongWindowOfItsEdgesAtOnce`.
