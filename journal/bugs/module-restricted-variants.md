# A page that removed the lower variants enlarged its grant

An independent model-run test of the connectors found it. With Shaka Player's `restrictions.minHeight`, two viewers on PoPs without a gate billed 189% of the cap.

**Cause.** The bucket refilled at least at the bitrate of the lowest variant that the player offered.

**Fix.** It refills at the grant's rate. `steer manifest` already checks that the floor pays for the manifest's lowest rendition.

**Cost.** Such a player stalls under a low ceiling, as it does behind a gate.

**Test.** `web/test/grant.test.js`.
