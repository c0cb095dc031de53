# hls.js with subtitles stalled on a DVR stream

An independent model-run test of real players found it. With a compressed playlist of 30 min on a PoP without a gate, the player stalled for over half of the time.

**Cause.** The playlist of subtitles has the type of files that playback can do without. Only the type of manifests was [charged at its compressed size](module-dvr-stalls.md), and reported to the edge.

**Fix.** That playlist is charged and reported as a manifest. Every file but media gets back what exceeds its `Content-Length`, so compressed subtitles do too.

**Cost.** None is known.

**Test.** `web/test/overhead.test.js`.
