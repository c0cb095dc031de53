# Players stalled on substitutes with another timescale

An independent model-run test of the connectors found it. With renditions of 29.97 and 59.94 frames/s, hls.js stalled for 72 s of 80.

**Cause.** A player reads a segment's times with the timescale of the requested rendition's initialization segment.

**Fix.** `steer manifest --substitute` refuses different timescales, unless each segment has its own initialization segment.

**Cost.** Such a stream needs one timescale, or no substitution.

**Tests.** `TestSubstitutionNeedsOneTimescaleAndTrackID`.
