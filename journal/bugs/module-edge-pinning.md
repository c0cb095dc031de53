# The module kept a dead edge, or a state of a retired key

Found by an independent model-run test of real players.

**Symptom.** After a peer that `RELOAD-URI` had named died, or the key `directive` was rotated during a pause, players never resumed.

**Cause.** The module used only the last `RELOAD-URI`.

**Fix.** After a failed poll it tries the next edge that it knows, with the same state. Each poll also has the playback token, which the edge uses if it cannot verify the state.

**Cost.** A poll is longer by the token.

**Test.** `web/test/outages.test.js`, `TestPollWithAnUnverifiableStateFallsBackToItsToken`.
