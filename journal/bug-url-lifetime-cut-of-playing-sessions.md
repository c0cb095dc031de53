# A cut of the URL lifetime released the floors of sessions that had longer URLs

**Found by** an independent model-run test of the core, on real processes and without a fault.

**Symptom.** 40 standard players had URLs for 2 h. The lifetime was cut to 20 s, they polled once more and paused, and modules took their money. When they resumed, the bill was 113% of the cap.

**Cause.** Each echo set the floor's expiry by the present lifetime. An edge that started after the cut did not know of the earlier one.

**Fix.** The settings carry the latest expiry of the URLs from before a cut. An edge keeps a manifest's floor until then, unless the session has joined there since. The ledger keeps those of a dead edge as long.

The same run now bills 69% of the cap, as it does without the cut.

**Rejected.** The session's own expiry in its signed state would be exact, but changes the format of every token and packed report.

**Cost.** `Settings.former_urls_expire_at_ms` is new. For the earlier lifetime, a session that changes its edge is reserved as if there had been no cut. So is a killed edge's margin for manifests.
A cut still frees the floors that a restore has assumed.

**Tests.** `TestLoweredURLLifetimeKeepsTheFloorsOfEarlierSessions`, `TestLoweredURLLifetimeAppliesToLaterJoiners`.
