# steer manifest --watch published a manifest without video

An independent model-run test of stream formats found it, after a live MPD raised its audio bandwidth by 1 kbit/s.

**Cause.** Each refresh assigned the rungs anew, and omitted what no longer fit.

**Fix.** A rendition keeps its first rung, the lowest is never omitted, and the command reports a rung that has become too low.

**Cost.** Until the operator corrects the channel, its `encoding` is too low.

**Tests.** `TestRenditionKeepsItsRungWhenALiveMPDRaisesItsBandwidth`.
