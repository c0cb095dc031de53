# A pathway that no reply listed was not paid for

Found by an independent model-run test of the budget.

**Symptom.** When both gated providers failed, standard players took the third, which has no gate, with whole-ladder manifests: 289% of the cap.

**Cause.** The charge followed the pathways of the last reply, but a manifest lists every PoP of the region.

**Fix.** A standard player pays for its manifest while any standard PoP of its region has no gate. That deletes the taking and giving up of such fallbacks. The same run now bills 50%.

**Cost.** With two gated providers and one without a gate, standard players get 3,051 kbit/s where modules get 5,411; they had at least 70% of the modules' bitrate. A cap that pays only gated floors now refuses them: `ungated_retry_reservation`. Shipped scenarios have no such standard provider. A premium PoP without a gate stays unpaid, since its retry rate alone is 20 times a standard floor: `unlisted_premium_pathway`.

**Test.** `TestStandardPlayerPaysForItsManifestWhileItsRegionHasAnUngatedPop`, and `runCheckingPathways` in the system tests.
