# A limit on one channel did not shorten manifests

An independent model-run test of the core set `steer limit '*/*/*' 730 --channel film`. All 20 joiners of that channel on PoPs without a gate got a manifest up to 7800 kbit/s, which is their only limit.

**Cause.** `selectManifest` read only the limits on all channels.

**Fix.** It reads the session's limit, as the ceiling does. No other code of the edge reads the former. The simulator has one channel, so its oracle cannot see this.

**Cost.** None.

**Test.** `TestManifestFollowsTheLimitOfItsChannel`.
