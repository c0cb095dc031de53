# A token of `ch1` read the segments of `ch10`

A model-run review of the gate suspected it, and a test of the gate showed it, with ffmpeg's default segment names in one directory.

**Cause.** `ch1*.ts` also matches `ch105.ts`. So that channels can [share keys](gate-shared-key-directory.md), the gate preferred any matching route of the
session's channel to the one with more digits. It refused only equal patterns of two channels, and `steer manifest` compared only one stream's renditions.

**Fix.** A file belongs to the pattern with the most digits, unless the patterns are equal or both are keys. The gate refuses two channels whose patterns
overlap in any other way than `1*` and `10*`. `steer manifest` writes no map for a playlist whose files overlap those of another playlist in its directory,
because a gate may lack the other map.

Letting the wildcard match only unpadded numbers was rejected: a playlist at segment 150 does not show whether its numbers are padded.

**Cost.** Such channels need a separator before the segment number. A gate does not load old maps that overlap. An MPD names no other stream, so only the gate checks those.

**Tests.** `TestTokenReadsNoSegmentOfAChannelWhoseNameExtendsItsOwn`, `TestChannelsWhosePatternsMatchOneFileAreRefused`,
`TestStreamMapIsRefusedIfItsPatternMatchesTheFilesOfAnotherPlaylist`.
