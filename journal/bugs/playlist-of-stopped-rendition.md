# One stopped encoder froze the playlists of other renditions

An independent model-run test of the connectors found it.

**Symptom.** Without `--substitute`, a player of a healthy rendition got no new segment after a lower one's encoder stopped. If the lower one ended a segment earlier, it never got `EXT-X-ENDLIST`.

**Cause.** The gate truncated the playlist at the first segment that the lower rendition lacked, with no timeout.

**Fix.** A rendition that has ended, or has lagged for 1.5 target durations without a new segment, is replaced by a lower one, or else the next higher. The session records those ranges, so that
a listed segment keeps its URL when the encoder resumes. A limit on the lag in segments was rejected: an encoder that is only late would lift the ceiling.

**Cost.** Each session waits for the timeout once. If no rendition within the ceiling remains, only the bucket limits the player.

**Tests.** `TestPlaylistContinuesWithAnotherRenditionAfterAnEncoderStops`, `TestPlaylistContinuesAfterALowerPlaylistIsDeleted`, `TestPlaylistEndsAlthoughTheLowerRenditionsAreShorter`.
