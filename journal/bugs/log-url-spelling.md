# A viewer could keep its bytes out of the logged spend

**Found by** a model-run test of the connectors. Varnish served `/s//s/TOKEN/PATH`, and 1% of those bytes counted.

**Cause.** The edge took whatever followed the first `/s/`. The generated configurations take the first `/s/` that a token follows, and nginx first decodes the path, merges its slashes and resolves its dot segments.

**Fix.** `findToken` applies the configurations' pattern to the path as sent and as normalized. It then tries the whole request line, because `varnishncsa` puts the viewer's Host header before the path. Several spaces after the method are skipped, as nginx does.

**Cost.** Reading a signed URL takes 222 to 284 ns instead of 56 to 78, in three runs each on a busy machine.

**Tests.** `TestTokenIsFoundInEachSpellingOfAURL`, and the seeded `TestEachURLThatAGeneratedConfigurationServesHasItsToken`.
