# No grant paid for manifests

An independent model-run test of stream formats found it. Viewers who reloaded a DVR playlist of 1 h billed 213% of the cap. A playlist that had grown
since `steer manifest` slowed a viewer to half of real time.

**Cause.** The gate refilled a bucket for manifests at a rate from the stream map, of which no edge knew.

**Fix.** That bucket refills only at a rate that an edge has charged to its allowance. The gate measures the session's manifests and headers, and asks
for 1.5 times that. The charge goes into the edge's expiring rates, so it needs no state for each session. What it does not cover comes out of the
media bucket. Large manifests are compressed. The same viewers now bill 88% of the cap, and the grown playlist plays in real time.

A declared rate was rejected, because a playlist grows. Shortening the playlist was rejected, because it takes the DVR window away.

On a PoP without a gate, only `overhead_ratio` paid for manifests until a [later fix](ungated-manifests.md).

An attempt let the channel's import set that ratio. A DVR playlist of 1 h, at 195 kbit/s beside a lowest rung of 300, gave 0.65, and raised the charge of a rung of
5,000 kbit/s to 8,250, also behind gates. One of 4 h needed 778 kbit/s, which the highest valid ratio does not cover. A fixed rate for each session would avoid both, but
is no bound either: the packager can lengthen the playlist after any figure was declared, and such a CDN serves it to a stock player without asking any node.

**Cost.** One more request to an edge in about 30 s for a session with large manifests or a wait. Without an edge, a long playlist delays the
segments. Compression was not timed. Grants have two optional fields at their end.

**Tests.** `TestLongPlaylistIsServedOnlyAsFarAsItIsPaidFor`, `TestOverheadStaysWithinTheAllowanceAndIsCommitted`.
