# A clock in segment names was taken for a start time

An independent model-run test of the connectors found it. It came with [the exception for start times](dates-in-names.md).

**Symptom.** With playlists named `match_202701090818_v0.m3u8` and segments named by the clock, a map from that minute gave 404 from the next.

**Cause.** In the first minute, a fixed start time and a clock give the same names.

**Fix.** The command waits until a segment of the next minute is listed. Removing the exception was rejected: two channels that differ only in their start times would have one pattern again.

**Cost.** For such names, a start is delayed by up to a minute, two segments and 1 s. A packager whose time zone is neither the command's nor UTC is not recognized.

**Test.** `TestStreamMapAwaitsTheEndOfAMinuteThatIsInTheNames`.
