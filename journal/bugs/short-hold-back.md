# HOLD-BACK was below three target durations

An independent model-run test of stream formats found it, with segments of 2 s and a target duration of 3.

**Cause.** The minimum came from `EXTINF`.

**Fix.** The gate and `steer manifest` take it from `EXT-X-TARGETDURATION`.

**Cost.** Such streams have a higher latency than `--latency` asks for.

**Tests.** `TestHoldBackIsAtLeastThreeTargetDurations`.
