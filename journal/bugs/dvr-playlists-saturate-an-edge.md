# Shared playlists with a DVR window saturated an edge

**Found by** a model-run test of the system's limits.

**Symptom.** At an edge's share of the requests, a window of 4 h took both its cores, and 81 to 95% of the playlists missed the CDN's timeout. The players' report interval rose to 5 s, and `steer status` showed nothing. The load generator had no shared playlists.

**Cause.** Each request normalized, parsed, aligned and formatted the requested playlist and each lower one. Nothing bounded the concurrent requests.

**Fix.** [That work is done once for each version](../playlist-rendering.md), and an overload is refused and counted. The same run takes 0.4 cores. `steer bench` and `steer cluster` now request and check the playlists.

**Cost.** A server keeps each playlist in use parsed, with shared text of up to six times its size: about 70 MiB for 8 variants of 4 h. A packager whose `ETag` misses a change delays a segment by up to 1 s.
Up to 65,536 sizes wait, not 8,192. A stream map's ladder may have at most 255 renditions.

**Tests.** `TestRequestAllocatesNothingForEachSegment`, `TestRepliesEqualThoseOfThePlainRenderer`, `TestSharedTextEqualsTheTextOfOneRequest`, `TestOverloadIsRefusedAndCountedWithoutLeadingToThePackager`, `TestUnchangedPlaylistIsTransferredOnceASecond`.
