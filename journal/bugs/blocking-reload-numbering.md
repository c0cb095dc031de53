# A blocking reload named the wrong segment of a lower rendition

A model-run review of the gate suspected it, and a unit test showed it. Low-latency HLS renditions with different media sequence numbers got no usable playlist under a lower ceiling.

**Cause.** The gate passed the player's `_HLS_msn` to the lower rendition's playlist unchanged. An origin refuses a number that is too far ahead, and does not wait for one that is behind.

**Fix.** The gate reads that playlist without directives, aligns it, and repeats the request with the translated number. If the origin refuses that, as for a late encoder, it uses the first reply.

**Cost.** One more read of the playlist for each blocking reload above the ceiling; not timed.

**Test.** `TestBlockingReloadUsesTheNumberingOfEachRendition`. No real player was run on such a stream.
