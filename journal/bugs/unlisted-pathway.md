# A pathway that no reply listed was not paid for

Found by an independent model-run test of the budget.

**Symptom.** When both gated providers failed, standard players took the third, which has no gate, with whole-ladder manifests: 289% of the cap.

**Cause.** The charge followed the pathways of the last reply, but a manifest lists every PoP of the region.

**Fix.** A standard player pays for its manifest while any standard PoP of its region has no gate. That deletes the taking and giving up of such fallbacks. The same run now bills 50%.

**Cost.** With two gated providers and one without a gate, standard players get 3,051 kbit/s where modules get 5,392; they had at least 70% of the modules' bitrate: `ungated_fallback_bitrate`. A cap that pays only gated floors now refuses 100% of the joins after the first 30 s, where a8c4d8d refused at most 1%: `ungated_retry_reservation`. Shipped scenarios have no such standard provider. A premium PoP without a gate stays unpaid, since its retry rate alone is 20 times a standard floor: `unlisted_premium_pathway`.

**Failed attempt for the premium PoP.** `steer manifest` left it out of an MPD. A join does not say its format, so no standard player could start there. Two independent model-run tests
then killed or filled the only standard PoP: 0 of 10 standard joiners were admitted, where 10 of 10 had been, and a dash.js with the module stalled for good, since it reads the same MPD.
hls.js could still take the PoP before its first steering reply. The change was reverted.
Test: `TestStandardJoinersPlayOnAnUngatedPremiumPopIfNoStandardOneCanTakeThem`.

**Second failed attempt for the premium PoP.** A standard player reserved its manifest at the price of every ungated PoP of its region, premium ones too. The expected failure's
run then billed 59% of the cap in place of 211%, with all 100 viewers; that prototype charged passive players too. But one such PoP raises the floor of every standard player in its region. Five system tests
failed: the loss of one edge left 18% of the bitrate and refused 82 joins, where 95% and 1 are required, and the loss of all edges left 14%. It was not kept.
A fix needs a second set of manifests without that PoP, and a backend that chooses between the two.

**The bitrate.** Giving joiners on gated PoPs the longest manifest that their share pays for changed 3,051 to 3,063 kbit/s, and was not kept. The floors already take 89 to 90% of the cap
in that test. Even all of it would give about 63% of the modules' bitrate, so 70% needs floors that do not pay for the manifest's peak.

**Failed attempt.** A standard joiner whose share could not pay for a manifest got only the lowest rung, listed only gated pathways, and reserved only the gated floor.
The system test then refused no join. But on real processes, with a cap of 1,000 kbit/s for each of 100 players, both gated providers down, and requests to the third
failing at their last byte, it billed 141% of the cap. The present rule admitted 40 players and billed 56%. A safe design needs manifests that omit the PoP
without a gate. Sessions share their manifests, and a backend cannot yet say that it serves such a one, so that was not built.

**Test.** `TestStandardPlayerPaysForItsManifestWhileItsRegionHasAnUngatedPop`, and `runCheckingPathways` in the system tests.
