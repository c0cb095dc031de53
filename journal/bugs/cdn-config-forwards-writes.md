# A signed URL could write to the origin

Found by a model-run test of the clients and connectors.

**Symptom.** Through the nginx of `steer cdn-config`, one viewer replaced a segment with PUT and deleted a playlist, for all viewers.

**Cause.** Only the template for Varnish checked the method.

**Fix.** All four templates, `pop.conf` and the Worker answer 405 to any method but GET, HEAD and OPTIONS. nginx passes no header or body of a viewer to an origin. Varnish and Fastly drop the headers that
override a method, and Fastly requires an API token for a purge, which it does not by default.

**Cost.** An origin behind the generated nginx no longer sees viewers' headers. It got them only on a cache miss. Fastly's web interface cannot purge a single URL with that setting.

**Tests.** `TestConfigurationsVerifyEachScheme`, `TestCachesFollowALiveOrigin`, and `checkCommonBehavior` for the gates. The snippets for Fastly have not been compiled.
