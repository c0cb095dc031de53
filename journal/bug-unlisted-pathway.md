# A pathway that no reply listed was not paid for

Found by an independent model-run test of the budget.

**Symptom.** When both gated providers failed, standard players took the third, which has no gate, with whole-ladder manifests: 289% of the cap.

**Cause.** The charge followed the pathways of the last reply, but a manifest lists every PoP of the region.

**Fix.** A standard player pays for its manifest while any standard PoP of its region has no gate. That deletes the taking and giving up of such fallbacks. The same run now bills 50%.

**Cost.** With two gated providers and one without a gate, standard players get 3,051 kbit/s where modules get 5,392; they had at least 70% of the modules' bitrate: `ungated_fallback_bitrate`. A cap that pays only gated floors now refuses 100% of the joins after the first 30 s, where a8c4d8d refused at most 1%: `ungated_retry_reservation`. Shipped scenarios have no such standard provider. A premium PoP without a gate stays unpaid, since its retry rate alone is 20 times a standard floor: `unlisted_premium_pathway`.

**Failed attempt.** A standard joiner whose share could not pay for a manifest got only the lowest rung, listed only gated pathways, and reserved only the gated floor.
The system test then refused no join. But on real processes, with a cap of 1,000 kbit/s for each of 100 players, both gated providers down, and requests to the third
failing at their last byte, it billed 141% of the cap. The present rule admitted 40 players and billed 56%. A safe design needs manifests that omit the PoP
without a gate. Sessions share their manifests, and a backend cannot yet say that it serves such a one, so that was not built.

**Test.** `TestStandardPlayerPaysForItsManifestWhileItsRegionHasAnUngatedPop`, and `runCheckingPathways` in the system tests.
