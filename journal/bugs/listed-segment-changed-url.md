# The gate changed the URLs of listed segments

An independent model-run test of the connectors found it. It came with [the timeout for stopped renditions](playlist-of-stopped-rendition.md).

**Symptom.** When a stopped lower rendition's playlist was missing at one reload, its listed segments moved to another rendition. hls.js reported a media sequence mismatch.

**Cause.** Without that playlist, the gate recorded a gap for the whole window.

**Fix.** The session records how far it has listed each lower playlist, and no gap starts before that.

**Cost.** While that playlist is missing, the session gets 502 until those segments leave the window. In an event playlist, they never do.

**Test.** `TestListedSegmentKeepsItsURLWhileItsPlaylistIsMissing`.
