# steer manifest misread ordinary renditions

An independent model-run test of stream formats found it. I-frame playlists of byte ranges were refused, camera angles had no ceiling, and Shaka
Packager's adaptation sets for SD and HD counted as two codecs.

**Cause.** Each playlist needed its own segment pattern, only variants counted as video, and each adaptation set was a ladder.

**Fix.** An I-frame playlist may use a video rendition's segments. Each angle is a ladder with the bandwidths of its variants. Sets with
`adaptation-set-switching` are one ladder.

**Cost.** Streams with such I-frame playlists cannot be substituted.

**Tests.** `TestIFramePlaylistMayListRangesOfTheVideoSegments`, `TestEachCameraAngleHasALadder`, `TestSwitchableAdaptationSetsAreOneLadder`.
