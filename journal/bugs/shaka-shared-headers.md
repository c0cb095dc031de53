# Shaka Player sent one CDN's headers to the next

A model-run review of the module suspected it, and a test with a model of the player's engine showed it. After moves from alpha to bravo to charlie, a request had the key that
the page's filter had set for bravo.

**Cause.** The attempts of one request [ran the filters again](module-filter-host.md) on copies of it that shared one `headers` object.

**Fix.** Each attempt gets a copy of the headers, as in the adapter for dash.js.

**Cost.** None.

**Test.** `web/test/shaka.test.js`.
