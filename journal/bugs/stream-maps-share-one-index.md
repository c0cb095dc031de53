# One stream map removed the ceilings of other channels

Found by an independent model-run test of the clients.

**Symptom.** With an HTML page in place of one channel's map, a restarted edge shared no channel's playlists. With 500 channels, a change of any map sent the CDN to the packager, and changed listed URLs.

**Cause.** All maps formed one index, which a request built, in a time that grows with the square of the channels.

**Fix.** Each map is indexed by itself when it is downloaded, and an invalid one is a failed read. A playlist that has been found reads only its own map from then on.

A gate still indexes all maps together. It now sorts once and compares only patterns with a common prefix, which takes 0.14 s for 500 numbered channels in place of 2.8 s, and 1.6 s for 4,096.

**Cost.** An edge no longer compares the patterns of different maps. Only a gate needs that.

**Tests.** `TestInvalidStreamMapAffectsNoOther`, `TestKnownPlaylistReadsOnlyItsOwnStreamMap`.
