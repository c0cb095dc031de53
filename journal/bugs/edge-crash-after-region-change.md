# One poll crashed an edge that had lost a region

Three independent model-run tests found it: after a region was taken from an edge, an ordinary poll of that region ended the process.

**Cause.** The dispatcher kept the removed region's links, which a later provider outgrew. A session also kept its first cohort, whose region might be gone.

**Fix.** The dispatcher clears a removed region, a look-up checks that the region is served, and a session takes the cohort of each report.

**Cost.** None.

**Tests.** `TestEveryRequestIsAnsweredWhileRegionsProvidersAndPopsChange`.
