# HOLD-BACK changed between reloads

**Found by** a model-run test of stream formats.

**Symptom.** A window of six segments of 1.6 to 2.4 s had five values of `HOLD-BACK` in 25 s. RFC 8216 permits no change.

**Cause.** [The limit for short windows](hold-back-beyond-window.md) used the sum of the listed durations. That also fell while an edge delayed a segment, and did not apply after `EXT-X-ENDLIST`.

**Fix.** The window counts as the packager's number of segments times the channel's `segment_duration`, which the stream map now has, or else the target duration. The sum replaces that only if the two differ by the whole margin.
An edge computes the value once for each version of the packager's playlist. The gate has the same rule.

**Cost.** The value can be nearer to the window's start than two target durations, but stays inside.

**Open,** as `hold-back-in-a-growing-window`: the value follows the number of segments in a short window, which changes at a stream's start, and if the packager trims segments of varying duration by time.
A stream's first three segments do not show whether its window will grow. So a value that is constant and inside every window is three target durations for all streams, which is 6 s in place of the default 10 s.
A `--latency` of three target durations gives that.

**Tests.** `TestHoldBackIsConstant`, `TestHoldBackFollowsTheNominalSegmentDurationUnlessThatIsFarOff`. `TestHoldBackStaysInsideTheLiveWindow` expected another value after the end, and now expects the same.
