# Renditions with different track IDs were substituted

An independent model-run test of the connectors found it. Under a ceiling, video.js failed at its first segment.

**Cause.** The check compared [timescales](substitute-timescale.md), but not the track IDs by which a fragment refers to its initialization segment.

**Fix.** It compares both. **Cost.** Such a stream cannot be substituted.

**Test.** `TestSubstitutionNeedsOneTimescaleAndTrackID`.
