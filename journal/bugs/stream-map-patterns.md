# Stream maps had wrong wildcards

An independent model-run test of the connectors found it. The channels `sport1` and `sport2` claimed each other's segments, a subtitle track froze the
date in segment names, and ffmpeg's `stream_%v` was refused.

**Cause.** A constant number became a wildcard exactly if all renditions had it, and a run of digits was never split.

**Fix.** A number that the playlist's or manifest's path also has stays. Only video renditions and those of the same form decide what is shared, and
timestamps always vary. Segments that extend their playlist's name keep that name. The gate refuses two channels with one pattern.

**Cost.** A gate does not load old maps that collide.

**Tests.** `TestPatternsOfCommonNames`, `TestChannelsShareANamedKeyButNoNumberedFiles`.
