# Requests for an unused variant with a long DVR window make nginx drop every edge

**Open,** with no test yet.

**Found by** a model-run test of shared playlists behind the generated nginx.

**Symptom.** With a window of 1 h and a `HEAD` of 30 ms, four requests for an unused variant made nginx log `no live upstreams` for 10 s. 7 of another viewer's 20 reloads came from the standby. Without a standby, 8 came from the packager, with no ceiling.

**Cause.** `errReadingSizes` answers 503, so that nginx tries an edge that has run for longer. But the sizes are read at a playlist's first request, so all edges lack them together, and nginx counts each 503 as a failure.
