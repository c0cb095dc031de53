# steer manifest refused to run without --region

A rerun of an independent model-written case found it, after floors became priced by region.

**Cause.** The command refused any deployment whose regions differ in price or gates, although a gate refuses the viewers of other regions.

**Fix.** It leaves out only the PoPs without a gate that some region does not pay for, and names them.

**Cost.** The regions of such a PoP need a manifest of their own to list it.

**Tests.** `TestManifestForAllRegionsOmitsAnUngatedPopThatOneDoesNotPayFor`.
