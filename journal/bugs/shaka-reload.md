# Shaka Player needed 20 s to load a session again

An independent model-run test of the connectors found it, with HLS behind gates.

**Cause.** The module starts the HLS parser on the lowest variant, but did not for a known session, which it took for a preloaded one. The parser's three segments of the top variant emptied the bucket.

**Fix.** Every load of a URL starts on the lowest variant. The same case now loses 1 s.

**Cost.** The first segments of such a load have the lowest rendition.

**Test.** `web/test/shaka.test.js`.
