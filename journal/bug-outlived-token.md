# A viewer who has outlived its token can be refused by its next gate

An independent model-run test of the connectors found it after the loss of the viewer's edge, and after the playback key was retired.

**Cause.** The media URLs keep the first token. The proof of its renewal is at the old edge and the old gate.

**Fix.** A gate's renewal for a session that plays on needs only its signed state, so such a viewer keeps its ceiling after the key is retired.

**Open:** `outlived-token` and `retired-playback-key`. The next gate has nothing that tells this viewer from one whose token has run out. Accepting any token of a session that is known to play would let
anyone who knows its identifier in, also after the retirement of a stolen key. Neither was changed.

**Tests.** `TestViewerWhoHasOutlivedItsTokenChangesItsGate`.
