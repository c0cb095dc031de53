# Players paid for the PoPs of other regions

Found by an independent model-run test of the budget.

**Symptom.** A PoP at four times the price, in a region that was no neighbor, refused joiners whom the cap paid for.

**Cause.** The fallback price was the highest of all regions.

**Fix.** It is that of the region and its neighbors. Without `--region`, `steer manifest` omits an ungated PoP that costs more than that.

**Cost.** Such a deployment needs one manifest for each region.

**Test.** `TestJoinerIsNotChargedThePriceOfAnotherRegion`, `TestManifestForAllRegionsOmitsAnUngatedPopThatOneDoesNotPayFor`.
