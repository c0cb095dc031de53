# How long a dead PoP stays banned

**Problem.** Three declared CDNs, with logs 60 s late. One fails until it is flagged and is repaired, another then fails, and only passive players join. No joiner ever got the repaired one.

Two things kept it banned. The pop-agent ended a failure only after a download, and late logs show none. And the cohort's held lease kept the weight of 0 and the path cost under which it was planned.
The joiner that was meant to test the PoP every 5 minutes lost to that weight of 0. Nothing could show the second failure at all.

| Option | Result |
|---|---|
| The failure expires after a fixed time | This was the rule before. With 15 s, it would return a dead PoP to full use between the tests by standard players, which are 30 s apart. |
| Late logs as evidence | They are older than the 15 s that a decision may use. |
| **A third state, unknown** | Chosen. After 15 s without evidence, an edge avoids the PoP only while its audience is measured, so that a test can end the ban, and for at most 2 minutes. |
| **Probes of a URL** | Chosen too. Only they show a failure to an audience without fresh telemetry. |

Viewers outrank probes, since a probe takes another route and asks for one cached file. A failed probe counts only while no viewer has downloaded for 8 s. A successful one ends a failure only after 35 s
without any other evidence, which is longer than the time between two tests by sessions. The probes appear in the CDN's log without a token, which made each
post of an idle CDN invalid, so the edges ignore those lines.

| On real processes, 6 joiners a second, one run each | The repaired PoP is used | The dead PoP is used |
|---|---|---|
| Before | Not in 80 s | Throughout, by 50% |
| Without probes | After 30 s | Throughout, by 40% |
| With probes | After 25 s | For 15 s |
| At 44b76510, without probes | After 20 to 25 s | Throughout, by 40% |
| At 44b76510, with probes | After 20 to 25 s | For 5 to 10 s |

## Evacuees before joiners

Tokens went to whoever asked first. A module that polls every 2 s lost each freed token to hundreds of joiners who retried every second. Now an edge counts the sessions that wait to leave a failed path, keeps that
many tokens from other arrivals, and names the count to the pop-agent, which keeps it from other edges. Refusing all joiners while any evacuee waits was rejected: it would also refuse them when an edge merely lacks stock.

With a headroom of 30 and 500 waiting joiners, on real processes, three runs each:

| | Modules that left the dead PoP | Joiners admitted meanwhile |
|---|---|---|
| Before | 8 of 11, 9 of 13 and 8 of 13, in 90 s | 226 to 247 |
| After | All, in 14, 15 and 17 s | 28 to 50 |

The remaining time is the admission window that earlier joiners had filled. Players that wait at a gate after their own failover are still only part of the ordinary demand.

In the simulator's `provider-outage`, `herd` and `blackhole`, with 4,000 viewers and two seeds each, both changes together moved the stalled time by -4% to +15%: down in the first, and up by at most 12 ppm in the others.
The 99th percentile of the startup time in `provider-outage` rose from 6.9 and 4.8 s to 8.8 and 8.4 s, since joiners now wait for evacuees.
