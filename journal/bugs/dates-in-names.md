# Dates and start times in names gave wrong stream maps

An independent model-run test of the connectors found both. They came with [the new inference of patterns](stream-map-patterns.md).

**Symptom.** With playlists named `match_20270109.m3u8`, the next day's segments got 404. With `--substitute` and each encoder's own start time in its segment names, a session
at 400 kbit/s got the segments of 1,200, each after a wait.

**Cause.** A number that a playlist's path also has was kept as a name, even a date. A start time became a wildcard, and the gate copied it into the substitute's path.

**Fix.** A date is kept only in a directory of the manifest or playlist. `--substitute` is refused unless the renditions list a segment with equal values of the wildcards. Keeping the start
time literal, as a8c4d8d did, was rejected: after a restart of one encoder, all its segments get 404.

A second such test found that two channels named `match_202701091400` and `match_202701091600` then had one pattern, and the gate did not start. So a time with its minute
is kept if the playlist's name starts in the same way.

**Cost.** Such a stream plays without `--substitute`, or needs names without that time. Two channels in one directory need more than a date to tell them apart.

**Tests.** `TestPatternsOfCommonNames`, `TestSubstitutionNeedsEqualNumbersInAllNames`.
