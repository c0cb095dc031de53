# A viewer who has outlived its token can be refused by its next gate

An independent model-run test of the connectors found it after the loss of the viewer's edge, and after the playback key was retired.

**Cause.** The media URLs keep the first token. The proof of its renewal was only at the old edge and the old gate.

**Fix.** A gate's renewal for a session that plays on needs only its signed state, so such a viewer keeps its ceiling after the key is retired.

An edge also names to its peers, every 15 s, each session whose lifetime it extends. For 60 s, these accept that session's expired token from a gate. The token's signature must still be valid, so a session's identifier
admits nobody. An edge that started under 45 s ago answers 421 for a token that expired before its start, so that the gate asks a peer.

**Result.** Six passive viewers with tokens of 20 s played behind nginx for 50 s. Their gate was killed, and their edge was killed or restarted. Before, their next gate answered 403. Now all six played on in both cases, and a token
whose viewer had not played still got 403.

**Cost.** One more field in `EdgeHealth`, and 8 bytes in each polling session. Each edge keeps a map entry for every session of its peers that is within 30 minutes of its token's end, or beyond it, or anonymous; this was not measured.
At a new gate, an ended session's token works for up to 60 s, not 45. While all edges of a region are under 45 s old, a Worker answers an expired token with 504 in place of 403.

**Open:** `outlived-token`, if every edge of the region has lost its state since the viewer's last renewal, and its old gate is dead. The new gate and the edges then get the same input as for a viewer who left hours ago.

## A retired key

**Tried.** An edge kept the SHA-256 digest of each session's verified token, and accepted those exact bytes after the retirement. The edge's half of the test then passed. Behind nginx, all six viewers still got 403, because the pop-agent
verifies the token too. It cannot accept the grant in its place: a gate that has a pushed grant asks no edge, so any text that starts with a session's identifier would pass.

**Open:** `retired-playback-key`. The refusal is the only safe answer. A token that a stolen key signed, and that played before the retirement, has the same history at every node as a true one. Whatever admits the one to a new gate admits the other,
and whoever is given a copy. Ending that is the purpose of a retirement. A routine rotation can wait until the viewers have left.

**Tests.** `TestViewerWhoHasOutlivedItsTokenChangesItsGate`, `TestPeerOfALostEdgeAcceptsOnlyTheExpiredTokensThatStillPlayed`, `TestPeerKnowsOfASessionBeyondItsTokenWhileItPlays`, `TestOnlyAStartingEdgeMayLackARenewal`.

Both open cases are now limits in [the manual](../../docs/integration.md#tokens), and their test asserts them.
