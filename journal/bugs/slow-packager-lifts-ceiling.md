# A slow or failing packager lifted the ceiling, and changed listed URLs

Found by model-run tests of shared playlists for televisions, and of packagers.

**Symptom.** With 0.6 s per playlist, viewers got 1,360 kbit/s under a limit of 400, with no finding. One 503 changed 5 listed URLs. After a 404 of 0.5 s for the lowest rendition, two edges disagreed for good.

**Cause.** An edge read two playlists in turn, each for up to 0.8 s, within the CDN's timeout of 1 s. Any error became a 404, which sends the CDN to the packager, or a gap in that edge's own listing.

**Fix.** Downloads run beside the requests, and repeat each second while a file is in use. A request has one deadline of 0.7 s, and then takes the last good version of the last 4 s. An empty body or an error page is a failed read.
A standby that has no version yet answers 507, which the generated configurations pass to the player. A listing from a rendition above the ceiling is reported. The slow packager now gives 400 kbit/s and no changed URL.

**A wrong first try.** The standby also answered 507 while it read the sizes of old segments, which failed the first request of 5 cases, and would stall all viewers of a long DVR window. It now lists those segments without their sizes. An independent model-run test found the earlier form of this too: with a window of 4 h, a standby's 503 changed 81 URLs.
The newest sizes are read first, in a queue of their own.

**Cost.** Behind a slow packager, a playlist is about 1 s older. Each edge reads a playlist once a second for 15 s after its last request. If the packager takes over 0.7 s, the first request for a video playlist that nobody has played for 15 s gets 507.

**Open.** If the ceiling's rendition is missing for over 1.5 target durations and then returns with those segments, a server that saw no outage lists other URLs. Only a committed record of the outage could prevent that.
Until a standby has read a long window's sizes, it lists the older oversized segments at their ceiling.

**Tests.** `TestSlowPackagerKeepsTheCeiling`, `TestStandbyKeepsTheCDNFromASlowPackager`, `TestStandbyListsALongWindowBeforeItHasAllSizes`, `TestBriefFailureOfThePackagerChangesNoURI`, `TestLastingFailureOfThePackagerIsReported`.
