# The gate listed no segment if renditions were numbered differently

An independent model-run test of the connectors found it, with one encoder for each rendition.

**Cause.** The gate matched segments by media sequence number, which RFC 8216 does not promise.

**Fix.** It matches them by `EXT-X-PROGRAM-DATE-TIME`, and states the initialization vector of a renumbered segment. Without dates, it leaves a
playlist whose numbers do not overlap unchanged. Aligning the live ends was rejected, because packagers publish renditions at different instants.

**Cost.** The dates are parsed for each rewritten playlist; that was not timed. Without dates, only the bucket limits such a player.

**Tests.** `TestPlaylistMatchesRenditionsWithDifferentNumbersByDate`.
