# Shaka Player played above its ceiling on HLS with multiplexed audio

An independent model-run test of the connectors found it, with no fault. Under the lowest ceiling, 11 of 11 players stayed on the second variant. Only the bucket limited them, so they stalled.

**Cause.** The module took the variants with the active one's language and channel count for those among which the player adapts, and never limits below the lowest of those. Shaka Player knows both values
of multiplexed audio only for a variant whose segments it has parsed, so the lowest one dropped out.

**Fix.** An unknown value matches any, and mono matches stereo, as in Shaka Player's `AdaptationSet` for the channels.

**Cost.** None.

**Test.** `web/test/shaka.test.js`.
