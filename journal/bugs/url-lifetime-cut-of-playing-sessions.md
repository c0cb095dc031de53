# A cut of the URL lifetime released the floors of sessions that had longer URLs

**Found by** an independent model-run test of the core, on real processes and without a fault.

**Symptom.** 40 standard players had URLs for 2 h. The lifetime was cut to 20 s, they polled once more and paused, and modules took their money. When they resumed, the bill was 113% of the cap.

**Cause.** Each echo set the floor's expiry by the present lifetime. An edge that started after the cut did not know of the earlier one.

**Fix.** The settings carry the latest expiry of the URLs from before a cut. An edge keeps a manifest's floor until then, unless the session has joined there since. The ledger keeps those of a dead edge as long.

The same run now bills 69% of the cap, as it does without the cut.

**Rejected.** The session's own expiry in its signed state would be exact, but changes the format of every token and packed report.

**Cost.** `Settings.former_urls_expire_at_ms` is new. For the earlier lifetime, a session that changes its edge is reserved as if there had been no cut. So is a killed edge's margin for manifests.
A cut after the resume still frees the floors that a restore without any edge's disk has assumed, so the URLs must be revoked with it.

**A regression,** found by an independent model-run test of the fix: a lifetime that came with the first PoP without a gate counted as a cut from the default of 24 h, and the third audience had 5 of 25 joiners.
A cut now needs an earlier PoP that has no gate before or after the change. A first version omitted the PoPs that lose their gates, and the same test billed 124% of the cap
(`TestURLLifetimeThatComesWithTheRemovalOfAGateIsACut`). By the code, a cut behind gates is still forgotten at a later removal, so the provider must then [refuse the earlier URLs](gate-removal-under-paused-players.md).

**A twin,** found by the same test: after a restore and a restart of all edges, the account for their paused players had the new lifetime, and the bill was 127% of the cap. It now keeps the earlier expiry
(`TestRestoreKeepsTheFloorsOfSessionsFromBeforeACut`). At first that excluded a restore in which no edge has `floor-bound.pb`, because that account takes the whole cap.
The settings do not say whether the URLs were revoked with a cut, and the cap goes before availability, so it now applies there too (`TestRestoreWithoutEdgeDisksKeepsTheFloorsOfSessionsFromBeforeACut`).
In that case joiners wait until the earlier URLs have expired, for up to a day by default, unless the cap is raised.

**Another twin,** found by a further such test: a cut after the resume shortened that account too, and the bill was 125% of the cap. If an edge has a stored bound, the account now keeps the expiry under the lifetime
at the resume (`TestCutAfterARestoreKeepsTheFloorsOfEarlierSessions`).

**Still open** as `url_lifetime_cut_after_adoption`: the cost above. A token has the time of its last directive, but not that of its join. So to an adopter, sessions from before and after the cut
are equal, and the shorter lifetime for both is the first bug.

**Tests.** `TestURLLifetimeOfTheFirstPopWithoutAGateIsNoCut`, `TestLoweredURLLifetimeAppliesToLaterJoinersThatChangeEdges`, `TestLoweredURLLifetimeKeepsTheFloorsOfEarlierSessions`, `TestLoweredURLLifetimeAppliesToLaterJoiners`.
