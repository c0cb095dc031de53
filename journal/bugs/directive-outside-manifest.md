# Directives named a PoP that the manifest lacked

Found by an independent model-run test of real players.

**Symptom.** After a PoP was appended, HLS players stalled on a dead PoP, or resumed on an old one with the new one's admission token.

**Cause.** The edge chose among the region's PoPs, and the module took any admission for its own pathway.

**Fix.** The module and an HLS playlist's steering URL list their pathways in `pops`. `RELOAD-URI` repeats that, and the edge chooses within it. A count of PoPs in the token was rejected: the manifest can be older than the session.

**Cost.** 40 bytes for each polling session, and a longer URL and two small allocations for each poll; not measured. A session whose listed PoPs are all drained cannot resume.

**Test.** `TestSessionMovesOnlyWithinItsManifest`, `TestReplyListsAndRepeatsOnlyThePopsOfTheManifest`.
