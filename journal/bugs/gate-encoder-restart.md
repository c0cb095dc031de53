# One encoder's restart corrupted the playlists of the others

An independent model-run test of the connectors found it, with one ffmpeg for each rendition.

**Symptom.** If the ceiling's encoder counted from 0 again, a healthy rendition's playlist stayed empty. If it continued its numbers, listed segments changed their URLs. With differently numbered renditions,
a stopped encoder froze the playlist of a player that had switched. A playlist with a single date lost that while the lower one was a segment behind.

**Cause.** Each reload aligned the playlists anew, and equal numbers were trusted for ever. One record of listed segments served all of a session's playlists, in mixed numberings.

**Fix.** Each requested playlist has its own record, which keeps the first alignment of each lower one. A lower playlist whose numbers go back, or whose newest date contradicts that alignment, counts as stopped.
A replaced segment keeps its dates. Following the new alignment was rejected: the restarted encoder's timestamps may differ, and the gate adds no discontinuity.

A second such test showed that one partial read passed for a restart. The first number must now fall too, and a playlist that catches up is used again. A third showed the same for a
playlist that starts at 0 or 1, where a restart leaves that number. A restart then needs another first URI, or two short reads in a row.

**Cost.** Such a session gets that rendition only if its player selects it. A restart that continues the numbers of undated playlists still looks like a lag. A gate ignores the record that an earlier
release saved, so URLs can change once at the upgrade. In the original case, Shaka Player still stalls for 17 s, because it plays the renumbered playlist itself.

**Tests.** `TestPlaylistOutlivesTheFaultsOfALowerEncoder`, `TestRewrittenPlaylistKeepsItsOnlyDate`, `TestPlaylistRecoversFromAPartialReadOfALowerOne`.
