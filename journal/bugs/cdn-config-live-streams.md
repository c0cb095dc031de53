# The generated configurations broke ordinary live streams

Found by model-run tests of packagers, CDNs and platforms, and of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| Byte ranges of a growing file got 416. | The whole file was cached. | nginx caches each closed range, if the origin had all of it. Varnish 7.1 refuses a 206 to a cacheable request, so it passes a range beyond its copy. |
| Varnish kept a playlist with `Cache-Control: public` for 2 minutes. | The 1 s applied only without that header. | It applies unless the header has a lifetime. Fastly's fallback TTL follows the snippet, so that also sets `Surrogate-Control`. |
| A token with `%7E` got 404. | Three templates matched the undecoded path. | They decode it. |
| The second of two regions whose PoPs share a host had no ceiling. | A host belonged to its first PoP. | The group's region selects the PoP. nginx logs such a host without a PoP, which the edge then finds by the session. |
| With nginx's clock 20 s behind, shared playlists were 20 s old. | The edge sent an absolute expiry on its own clock. | nginx sends its time as `cache_time`, and the edge echoes it. It is a parameter because earlier configurations pass on a viewer's headers, but not its query. |

**Cost.** A configuration that was generated earlier caches a shared playlist for up to 2 s in place of 1 s. Varnish asks the origin for each viewer's new ranges of a growing file, until its copy expires.
A shared host needs `--edges` for the regions of all its PoPs, also with `--pop`.

**Tests.** `TestCachesFollowALiveOrigin`, `TestConfigurationsVerifyEachScheme` and `TestSharedHostGetsEachRegionsPlaylistsFromTheFirstOriginThatAnswers`, on nginx 1.22 and Varnish 7.1; `TestExpiryIsOnTheCachesClock`.
