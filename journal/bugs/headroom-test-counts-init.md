# The headroom test with real players failed now and then

It failed in a full run on an idle machine, with 6 arrivals in 6 s for a headroom of 5.

**Cause.** The test counted a session's first served request of any kind, but an initialization segment needs no headroom. A log of first requests
confirmed that some are of that kind. The gate had a fault too: after an initialization segment, it served playlists without admission.

**Fix.** Playlists now need admission there. The test ignores initialization segments, and checks the limit twice: for first requests, and for first
media segments.

**Cost.** None.

**Tests.** `TestGateHoldsHeadroomWhenTheOtherOriginDies`, `TestPlaylistAfterAnInitializationSegmentNeedsAdmission`.
