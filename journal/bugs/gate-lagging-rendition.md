# A lagging encoder switched the gate's playlist rewriting off

An independent model-run test of the connectors found it. While two renditions without dates were 3 segments apart, a session limited to 400 kbit/s got the
playlist of 4,000 kbit/s, and its listed segments changed their URLs.

**Cause.** The [alignment by date](playlist-sequence-offset.md) took any larger difference for unrelated numbering, and decided anew at each reload.

**Fix.** Playlists whose numbers overlap count as equally numbered. A session remembers that, so a lag beyond the window changes nothing either.

**Cost.** Without dates, an offset below the window's length looks like a lag. The session's state has a new field.

**Test.** `TestPlaylistStaysRewrittenWhileAnEncoderLags`.
