# Fixes of the generated configurations and of shared playlists caused six faults

Found by an independent model-run test of those fixes, before any release.

| Symptom | Cause | Fix |
|---|---|---|
| With a shared host, an edge refused nginx's whole log. | The log named a `host`, which the format `steer` did not read. | It reads it. |
| Varnish logged 86% of a growing file's bytes without a token. | A restarted request had the origin's URL, and only that is logged. | The restart has the viewer's URL again. A range from byte 0 never restarts. |
| nginx refused a PoP's name of 45 characters. | The key of a `map` must fit a hash bucket. | The keys are regular expressions. |
| One failing playlist made nginx stop asking all edges. | The edges answered 502, which counts against a server. | They answer 500. |
| A hung rendition gave 507 for the higher ones. | Its failure counted only from a download's timeout. | It counts from the first download that has not succeeded. |
| Behind a packager that takes 0.9 s, each joiner got 507 for its manifest. | Any file that had not been read yet got that. | Only a video playlist with a lower rendition does, and an edge answers 500 for it. The others come from the packager. |

The first tests had checked what a viewer gets, and not what the log then says.

**Cost.** After a 500, nginx asks the standby and no second edge.

**Tests.** `TestSharedHostGetsEachRegionsPlaylistsFromTheFirstOriginThatAnswers`, `TestCachesFollowALiveOrigin`, `TestLastingFailureOfThePackagerIsReported`, `TestSlowPackagerServesAFirstRequestItselfUnlessURIsCouldChange`, `TestHungRenditionIsReplacedWithoutAnError`.
