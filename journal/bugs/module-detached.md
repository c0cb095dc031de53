# The module lost Shaka Player after an ad break or a preload

Found by an independent model-run test of real players.

**Symptom.** After an interstitial on its own element, a preloaded channel or `clearAllResponseFilters`, Shaka Player ignored ceilings and drains, and once billed 1.69 times the cap.

**Cause.** A player had one session, which each unload erased and only a response filter could start. Shaka Player loads a saved or preloaded manifest without reading it again.

**Fix.** `SessionRouter` keeps a session for each steering URL, and finds a request's by its token. Only the loaded one limits the player. Manifests are read from the request's promise.
The players of interstitials use the same router, so an asset on a pathway passes the bucket.

**Cost.** A few kilobytes for each session until the player is destroyed; not measured.

**Test.** `TestModuleStaysAttachedThroughNewLoads`, and `web/test/sessions.test.js`.
