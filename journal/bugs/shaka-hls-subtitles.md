# Shaka Player showed no subtitles of a steered HLS stream

Found by the model-run [trial of each fix on each player](../player-matrix.md). Selecting a subtitle track gave error 4017, with and without the module.

**Cause.** Shaka Player 5.3.8 takes the pathway of an audio or video group from its variants, and that of a subtitle group only from the rendition's own `PATHWAY-ID`. With none, it had no URI,
and loaded the multivariant playlist in place of the subtitles'.

**Fix.** `steer manifest` writes that attribute on subtitle renditions. HLS clients must ignore attributes that they do not know. Shaka Player and hls.js now both load the subtitles.

**Cost.** About 25 bytes for each such rendition and pathway.

**Test.** `TestSubtitleRenditionsNameTheirPathway`.
