# One long segment made the gate overcharge all others

An independent model-run test of the connectors found it. With one segment of 10 s among those of 2 s, a viewer never got the top rendition, and one at the lowest stalled for 7.6 s of 50.

**Cause.** `steer manifest` sized `segment_bytes` by the longest segment. The gate takes a file below a quarter of that for [one that still grows](gate-stale-size.md), and
charged more than the bucket holds.

**Fix.** `segment_bytes` is for the median duration, or for the channel's `segment_duration` if that is longer.

**Cost.** A long segment of unknown length is charged its excess at a later request. A stream map must be written again.

**Test.** `TestOneLongSegmentDoesNotRaiseTheUsualSize`.
