# Requests for an unused variant with a long DVR window made nginx drop every edge

**Found by** a model-run test of shared playlists behind the generated nginx.

**Symptom.** With a window of 1 h and a `HEAD` of 30 ms, four requests for an unused variant made nginx log `no live upstreams` for 10 s. 7 of another viewer's 20 reloads came from the standby. Without a standby, 8 came from the packager, with no ceiling.

**Cause.** `errReadingSizes` answered 503, so that nginx tries an edge that has run for longer. But the sizes are read at a playlist's first request, so all edges lack them together, and nginx counts each 503 as a failure.

**Fix.** An edge that has served playlists for 30 s without such a 503 answers 500. That sends only this request to the standby.

**Cost.** Until an edge has the sizes, the unused variant comes from the standby, as before. In the first 30 s of an event's requests, all edges count as starting, and can still be dropped together for 10 s.

**Test.** `TestUnusedVariantGetsNo503FromAStartedEdge`. The case with nginx has not been run again.
