# One CDN's credentials went to another

Found by an independent model-run test of the connectors.

**Symptom.** After a move, pages that sign requests by host sent the old CDN's key to the new one, and Shaka Player stalled.

**Cause.** Shaka Player's filters and dash.js's interceptors ran once, before the module replaced the URL's prefix.

**Fix.** They now run on the unfiltered request with the URL of the attempt's pathway. Shaka Player has no call that only runs filters, so a request that changes pathway makes a second one, which ends before it is sent.

**Cost.** That second request raises a `downloadfailed` event, as an abort.

**Test.** `TestRequestFiltersSeeThePathwayOfEachAttempt`.
